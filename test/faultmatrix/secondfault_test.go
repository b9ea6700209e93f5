package faultmatrix

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"
)

// This file has the faults that a second node has throughout a cell.

const (
	// maxSecondFaultLead is the most by which the second node's fault precedes that of the faulty node.
	maxSecondFaultLead = 2 * time.Second
	secondLossPercent  = 15
	// Each daemon of a restart loop runs for minUptime to maxUptime.
	minUptime, maxUptime = 100 * time.Millisecond, 600 * time.Millisecond
)

// chooseSecondNode returns the coordinator if the quorum allows that, or else another voter or a member.
func (tr *trial) chooseSecondNode() int {
	switch {
	case tr.cell.role != memberRole && !canLoseTwoVoters():
		return tr.members[len(tr.members)-1]
	case tr.cell.role == coordinatorRole:
		return tr.voters[len(tr.voters)-1]
	}
	return tr.coordinator
}

func (tr *trial) injectSecondFault(ctx context.Context, node int, random *rand.Rand) error {
	tr.t.Logf("the second node is %d", node)
	if tr.cell.secondFault == secondIsLossy {
		loss := filter{action: newLossAction(secondLossPercent), direction: bothDirections}
		return loss.applyBetween(ctx, tr.network, []int{node}, tr.listAllNodes(), lasting)
	}
	m := tr.machines[node]
	m.skipsRestartDelay.Store(true)
	defer m.skipsRestartDelay.Store(false)
	for sleepFor(ctx, minUptime+drawDuration(random, maxUptime-minUptime)) {
		m.getDaemon().sendSignal(syscall.SIGKILL)
	}
	return nil
}
