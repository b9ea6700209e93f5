package membership

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// Only the coordinator's own configuration chooses the programs that it runs. It admits no node with others, except
// a successor, whose locks would otherwise be lost. Each run is checked again, since coordinators differ.

func (c *coordinator) getAllowlist() fence.Allowlist {
	return fence.Allowlist{
		Self:     fence.Target{Node: c.config.Node, Name: c.config.Name, Address: c.config.Address},
		Commands: slices.Concat(c.config.Fence.ListCommands(), c.config.AllowedCommands),
	}
}

// checkFenceConfig returns an error unless this node may run the programs that fence target with config.
func (c *coordinator) checkFenceConfig(config fence.Config, target fence.Target) error {
	if len(config.PostFenceCommand) == 0 {
		config.PostFenceCommand = c.config.Fence.PostFenceCommand
	}
	return c.getAllowlist().Check(config, target)
}

// reportForbiddenFence logs the first of members whose programs this node may not run.
func (c *coordinator) reportForbiddenFence(members ...replicated.Record) {
	for index := range members {
		if err := c.checkFenceConfig(*members[index].Fence, members[index].GetFenceTarget()); err != nil {
			c.logger.Error("could not fence a member if it failed", "error", err)
			return
		}
	}
}

// mayStartJob reports whether this node may run the next program for member. If not, that is the error of its fence.
func (c *coordinator) mayStartJob(member *replicated.Record, config fence.Config) bool {
	if member.Stage == replicated.StageFenced { // `fence ack` can have replaced the devices.
		config.Method, config.Devices = fence.MethodLease, nil
	} else {
		config.PostFenceCommand = nil
	}
	err := c.checkFenceConfig(config, member.GetFenceTarget())
	if s := c.sessions[member.ID]; err != nil && s.lastError != err.Error() {
		s.lastError = err.Error()
		c.logger.Error("cannot remove a dead member; its locks stay", "dead_node", member.Node, "error", err)
	}
	return err == nil
}
