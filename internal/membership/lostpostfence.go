package membership

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// An only voter's old disk may lack a daemon that has served without a witness. No coordinator removes that
// daemon, so the voter runs the post-fence command for it before it resumes.

// lostPostFence is the progress of that command.
type lostPostFence struct {
	// incarnation is the target of the running attempt, or zero.
	incarnation uint64
	isDone      bool
	retryTime   time.Duration
	lastError   error
}

// findLostIncarnation returns the target of the command, or zero if none is needed. That is the node's
// last daemon in the client registry, or else in the log.
func (d *diskCheck) findLostIncarnation() uint64 {
	member := d.state.FindNode(d.config.Node)
	isRecovered := d.generation > 1 && d.state.Version == 1
	if d.lostPostFence.isDone || len(d.config.Fence.PostFenceCommand) == 0 || d.hasOriginalDisk || isRecovered ||
		member != nil && !member.IsIdle { // That member's removal runs the command.
		return 0
	}
	_, withClients := d.config.ListSurvivingClients()
	if known := slices.Concat(withClients, d.config.ListStoppedIncarnations()); len(known) > 0 {
		return known[0]
	}
	if member != nil {
		return member.Incarnation
	}
	return d.state.FindLastDeparture(d.config.Node).Incarnation
}

// runLostPostFence starts the command if it is due, and reports whether the voter need not wait for it.
func (d *diskCheck) runLostPostFence() (isDone bool) {
	progress, incarnation := &d.lostPostFence, d.findLostIncarnation()
	if incarnation != 0 && progress.incarnation == 0 && d.now >= progress.retryTime {
		progress.incarnation, d.runningJobs[incarnation] = incarnation, d.config.Node
		d.output.StartedJobs = append(d.output.StartedJobs, fence.Job{
			IsPostFence: true, Config: d.config.Fence,
			Target: fence.Target{Node: d.config.Node, Name: d.config.Name, Address: d.config.Address, Incarnation: incarnation, MachineID: d.config.Fence.MachineID},
		})
	}
	return incarnation == 0 && progress.incarnation == 0
}

func (m *Machine) finishLostPostFence(err error) {
	m.lostPostFence = lostPostFence{isDone: err == nil, retryTime: m.now + m.config.FailureTimeout/2, lastError: err}
	if err != nil {
		m.logger.Error("cannot resume from a disk that may be old", "error", err)
	}
	if m.catchUp != nil {
		m.catchUp.queryNow()
	}
}

func (p *lostPostFence) describeWait() string {
	description := "this node is the only voter, and runs post_fence_command for a daemon that its disk may lack"
	if p.lastError != nil {
		description += ": " + p.lastError.Error() + "; it is retried, so repair it, or change it and restart the daemon"
	}
	return description
}
