package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// A fence program finds its machine by a number, a name, an address or a machine ID. A later machine may have any of
// the first three, so it is not admitted while a program could still be started or be running with that identifier.

func (j *pendingJoin) getFenceTarget() fence.Target {
	return fence.Target{Node: j.From.Node, Name: j.Join.Name, Address: j.From.Address, MachineID: j.Join.Fence.MachineID}
}

// hasIdentifiersOf reports whether the admission of member has already checked the joiner's identifiers.
func (j *pendingJoin) hasIdentifiersOf(member *replicated.Record) bool {
	return j.Join.Name == member.Name && j.From.Address == member.Address && j.Join.Fence.MachineID == member.Fence.MachineID &&
		(member.Fence.UsesName || !j.Join.Fence.UsesName)
}

func (c *coordinator) getFenceScope(member *replicated.Record) fence.Scope {
	return c.getFenceConfig(member).GetScope(member.GetFenceTarget())
}

// findReuseWaitCondition returns why the fence of another node of s could stop the sender of join, or "".
func (c *coordinator) findReuseWaitCondition(s *replicated.State, join *pendingJoin) string {
	joiner := join.getFenceTarget()
	host := joiner.Address[:max(0, strings.LastIndexByte(joiner.Address, ':')+1)]
	var namesakes []*replicated.Record
	for member := range s.AllRecords() {
		if member.Node == joiner.Node || !strings.HasPrefix(member.Address, host) && !strings.EqualFold(member.Name, joiner.Name) &&
			(joiner.MachineID == "" || member.Fence.MachineID != joiner.MachineID) {
			continue
		}
		switch identifier := c.getFenceScope(member).FindSharedIdentifier(joiner); {
		case member.Address == joiner.Address && member.Stage == replicated.StageAlive:
			return fmt.Sprintf("address %s belongs to node %d, which has not been declared dead", joiner.Address, member.Node)
		case (member.Fence.UsesName || join.Join.Fence.UsesName) && strings.EqualFold(member.Name, joiner.Name):
			return fmt.Sprintf("node %d has the name %q too, and a fence device finds its machine by {name}: "+
				"give each machine its own name, or wait until that node is removed", member.Node, joiner.Name)
		case identifier == fence.SharedName:
			namesakes = append(namesakes, member)
		case identifier != "":
			return describeReuse(identifier, member.Node)
		}
	}
	if len(namesakes) == 1 && !c.hasRunBeside(s, namesakes[0], join) { // A name that several members have identifies no machine.
		return describeReuse(fence.SharedName, namesakes[0].Node)
	}
	for _, departures := range [...][]replicated.Departure{s.Departures, s.WorkerDepartures} {
		for index := range departures {
			departed := &departures[index]
			if departed.FenceScope == nil {
				continue
			}
			if identifier := departed.FenceScope.FindSharedIdentifier(joiner); identifier != "" &&
				(identifier != fence.SharedName || len(namesakes) == 0) && c.mayRunAgentAgainst(s, departed, departed.Node) {
				return describeReuse(identifier, departed.Node)
			}
		}
	}
	return ""
}

func describeReuse(identifier string, node uint32) string {
	return fmt.Sprintf("node %d has the same %s, so its fence could stop this machine: it must leave or be fenced first", node, identifier)
}

// hasRunBeside reports whether member has run at the same time as the node of join, which therefore has not replaced it.
func (c *coordinator) hasRunBeside(s *replicated.State, member *replicated.Record, join *pendingJoin) bool {
	if departed := s.FindLastDeparture(join.From.Node); departed.Name == join.Join.Name && departed.Version > member.JoinVersion {
		return true
	}
	session := c.sessions[member.ID]
	return session != nil && session.deathCause == "" && session.renewal != nil && session.renewalTime > join.firstReceiptTime
}

// mayRunAgentAgainst reports whether an earlier coordinator says that it still runs an agent against node, whose last
// departure is departed, or has not been heard in this term and may do so.
func (c *coordinator) mayRunAgentAgainst(s *replicated.State, departed *replicated.Departure, node uint32) bool {
	isUnheardMember := func(member replicated.Record) bool {
		other := c.sessions[member.ID]
		return other != nil && other.createTime == c.startTime && (other.renewal == nil || other.renewal.Term != c.term)
	}
	isUnheardVoter := func(v replicated.Voter) bool {
		// A stopped voter may never answer. It runs an agent only if it froze while it waited to exit.
		hasExited := v.IsStopped && c.now >= c.startTime+c.config.FailureTimeout
		return v.ID != c.replica.id && v.Node != node && c.voterContacts[v.ID].incarnation == 0 && !hasExited
	}
	// An agent starts only in an earlier term, and a deposed coordinator steps down within two failure timeouts.
	lastStartTime := c.startTime
	if removalTime, isKnown := c.replica.changeTimes.removals[departed.Incarnation]; isKnown {
		lastStartTime = min(lastStartTime, removalTime+2*c.config.FailureTimeout)
	}
	return c.isJobReported(node) || c.now < lastStartTime+departed.AgentTimeout &&
		(slices.ContainsFunc(s.Members, isUnheardMember) || slices.ContainsFunc(s.Voters, isUnheardVoter))
}
