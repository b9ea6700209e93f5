package independent

import (
	"slices"
	"syscall"
	"time"
)

// fiveVoterFaults stop the coordinator and one more voter at once. The other three must keep the cluster in service.
var fiveVoterFaults = []fault{
	{"kill-two-voters", false, func(c *cluster, t targets) {
		pair := t.listCoordinatorAndVoter()
		c.interruptRecovery(pair[1].killDaemon, pair[0].killDaemon)
		c.auditSurvivors(pair...)
	}},
	{"pause-two-voters", false, func(c *cluster, t targets) {
		pair := t.listCoordinatorAndVoter()
		for _, m := range pair {
			defer m.signalDaemon(syscall.SIGSTOP, "").sendSignal(syscall.SIGCONT)
		}
		time.Sleep(c.failureTimeout)
		c.auditSurvivors(pair...)
	}},
	{"partition-two-voters", false, func(c *cluster, t targets) {
		minority := append(t.listCoordinatorAndVoter(), t.member)
		c.network.setPartition(func(sender, receiver int) bool {
			return slices.Contains(minority, c.machines[sender-1]) != slices.Contains(minority, c.machines[receiver-1])
		})
		defer c.network.setPartition(nil)
		time.Sleep(c.failureTimeout)
		c.auditSurvivors(minority...)
	}},
}

func (t targets) listCoordinatorAndVoter() []*machine {
	if t.voter == t.coordinator {
		return []*machine{t.coordinator, t.otherVoter}
	}
	return []*machine{t.coordinator, t.voter}
}
