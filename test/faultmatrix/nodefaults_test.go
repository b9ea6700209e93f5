package faultmatrix

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/faultydisk"
)

// fault is one row of the matrix.
type fault struct {
	name string
	// inject applies the fault, and has removed it when it returns. A lasting fault ends with ctx.
	inject func(ctx context.Context, tr *trial) error
	// appliesTo, if set, selects the row's cells.
	appliesTo    func(cell) bool
	minNodeCount int
	isBrief      bool
	// isHarmless forbids even a fence of the faulty node.
	isHarmless          bool
	breaksLinks         bool
	affectsSeveralNodes bool
	needsDisks          bool
	// hasOneBusyNode makes the clients of all nodes but the last idle, so that most links carry no lock traffic.
	hasOneBusyNode bool
}

// forever outlasts any cell.
const forever = time.Hour

// dutyCycle is a fault's alternation between an active and an inactive phase.
type dutyCycle struct{ active, inactive time.Duration }

var lasting = dutyCycle{forever, 0}

func newDutyCycle(activeMilliseconds, inactiveMilliseconds int) dutyCycle {
	return dutyCycle{
		time.Duration(activeMilliseconds) * time.Millisecond,
		time.Duration(inactiveMilliseconds) * time.Millisecond,
	}
}

func (d dutyCycle) String() string {
	return fmt.Sprintf("%d-%d", d.active.Milliseconds(), d.inactive.Milliseconds())
}

func (d dutyCycle) isBrief() bool { return d.inactive == forever }

func (d dutyCycle) repeatUntilDone(ctx context.Context, activate, deactivate func() error) error {
	for {
		if err := activate(); err != nil {
			return err
		}
		sleepFor(ctx, d.active)
		if err := deactivate(); err != nil || !sleepFor(ctx, d.inactive) {
			return err
		}
	}
}

// The log messages that mark the phases of a join.
const (
	startedMessage = `msg="daemon started"`
	joinedMessage  = `msg="joined the cluster"`
)

func listNodeFaults() []fault {
	faults := []fault{
		{name: "none", isHarmless: true, inject: func(context.Context, *trial) error { return nil }},
		{name: "crash", isBrief: true, inject: func(_ context.Context, tr *trial) error {
			tr.getFaultyMachine().getDaemon().kill()
			return nil
		}},
		{name: "reboot", isBrief: true, inject: func(_ context.Context, tr *trial) error {
			tr.getFaultyMachine().cyclePower()
			return nil
		}},
		{name: "power-loss", inject: func(_ context.Context, tr *trial) error {
			tr.killMachine(tr.expected.faultyNode)
			return nil
		}},
		newStallFault("stall", lasting),
		newStallFault("stall-brief", dutyCycle{leaseFenceDuration / 2, forever}),
		newJoinFault("crash-loop-started", startedMessage, 0, killDaemon),
		newJoinFault("crash-loop-started-10ms", startedMessage, 10*time.Millisecond, killDaemon),
		newJoinFault("crash-loop-started-50ms", startedMessage, 50*time.Millisecond, killDaemon),
		newJoinFault("crash-loop-started-2s", startedMessage, 2*time.Second, killDaemon),
		newJoinFault("crash-loop-joined", joinedMessage, 0, killDaemon),
		newJoinFault("crash-loop-joined-10ms", joinedMessage, 10*time.Millisecond, killDaemon),
		newJoinFault("crash-loop-joined-2s", joinedMessage, 2*time.Second, killDaemon),
		newJoinFault("reboot-loop-joined", joinedMessage, 0, rebootMachine),
		newJoinFault("stall-loop-joined", joinedMessage, 0, stallDaemon),
		newDiskFault("disk-slow-300ms", faultydisk.Fault{SyncDelay: 300 * time.Millisecond}),
		newDiskFault("disk-slow-2s", faultydisk.Fault{SyncDelay: 2 * time.Second}),
		newDiskFault("disk-stall", faultydisk.Stall),
		newDiskFault("disk-error", faultydisk.Fault{SyncError: syscall.EIO}),
		newDiskFault("disk-full", faultydisk.Fault{WriteError: syscall.ENOSPC}),
		{
			name: "fence-ack-after-restart", inject: acknowledgeFenceAfterRestart,
			appliesTo: func(c cell) bool { return c.fenceMethod == agentFencing && c.secondFault == noSecondFault },
		},
		newRackFault("third-power-loss", powerOffRack),
		newRackFault("third-partition", partitionRack),
	}
	for _, milliseconds := range [][2]int{
		{300, 20}, {700, 100}, {1050, 150}, {1100, 200}, {1400, 100},
		{2000, 500}, {3000, 3000}, {4000, 200}, {5200, 1000}, {7000, 2000},
	} {
		cycle := newDutyCycle(milliseconds[0], milliseconds[1])
		faults = append(faults, newStallFault("stall-"+cycle.String(), cycle))
	}
	return faults
}

// newStallFault stops the daemon, and each of its successors, during the active phases of cycle.
func newStallFault(name string, cycle dutyCycle) fault {
	inject := func(ctx context.Context, tr *trial) error {
		newSender := func(signal syscall.Signal) func() error {
			return func() error {
				tr.getFaultyMachine().getDaemon().sendSignal(signal)
				return nil
			}
		}
		return cycle.repeatUntilDone(ctx, newSender(syscall.SIGSTOP), newSender(syscall.SIGCONT))
	}
	return fault{name: name, inject: inject, isBrief: cycle.isBrief(), isHarmless: cycle.isBrief()}
}

func killDaemon(_ *machine, daemon *process) { daemon.sendSignal(syscall.SIGKILL) }

// stallDaemon stops daemon for long enough to be declared dead.
func stallDaemon(_ *machine, daemon *process) {
	daemon.sendSignal(syscall.SIGSTOP)
	time.AfterFunc(leaseFenceDuration+time.Second, func() { daemon.sendSignal(syscall.SIGCONT) })
}

func rebootMachine(m *machine, daemon *process) {
	daemon.sendSignal(syscall.SIGSTOP)
	go m.cyclePower() // It waits for the goroutine that copies the daemon's log, which is the caller.
}

// newJoinFault kills the daemon, and then applies crash to each successor at delay after it has logged message.
func newJoinFault(name, message string, delay time.Duration, crash func(*machine, *process)) fault {
	return fault{name: name, inject: func(ctx context.Context, tr *trial) error {
		m := tr.getFaultyMachine()
		var isTriggered atomic.Bool
		m.trigger.Store(&logTrigger{message, func(daemon *process) {
			isTriggered.Store(true)
			if sleepFor(ctx, delay) {
				crash(m, daemon)
			}
		}})
		m.getDaemon().kill()
		<-ctx.Done()
		m.trigger.Store(nil)
		if !isTriggered.Load() {
			return fmt.Errorf("no restarted daemon of node %d has logged %s", m.number, message)
		}
		return nil
	}}
}

// newDiskFault has an operator change the committed state, since a steady cluster may write nothing.
func newDiskFault(name string, diskFault faultydisk.Fault) fault {
	const commandInterval = 2 * time.Second
	return fault{name: name, needsDisks: true, inject: func(ctx context.Context, tr *trial) error {
		defer tr.disks[tr.expected.faultyNode].InjectFault(diskFault)()
		commands := []func(*loftlock.Client, context.Context) error{
			(*loftlock.Client).PauseRemastering, (*loftlock.Client).ResumeRemastering,
		}
		for index := 0; sleepFor(ctx, commandInterval); index++ {
			// A command may time out while the coordinator changes.
			_ = tr.machines[tr.members[1]].callDaemon(func(ctx context.Context, client *loftlock.Client) error {
				return commands[index%len(commands)](client, ctx)
			})
		}
		return nil
	}}
}

// acknowledgeFenceAfterRestart restarts a daemon while the fence agent fails. The loss of its client registry
// keeps it from joining. The operator then powers the machine off and at once runs `fence ack`.
func acknowledgeFenceAfterRestart(ctx context.Context, tr *trial) error {
	const operatorDelay = 10 * time.Second
	m, startTime := tr.getFaultyMachine(), tr.recorder.clock.Now()
	tr.isAgentFailing.Store(true)
	defer tr.isAgentFailing.Store(false)
	m.mutex.Lock()
	m.client.sendSignal(syscall.SIGSTOP)
	m.mutex.Unlock()
	for _, path := range []string{filepath.Join(m.directory, "data", "clients"), m.getSocketPath() + ".clients"} {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	m.getDaemon().kill()
	time.Sleep(operatorDelay)
	tr.killMachine(m.number)
	err := tr.machines[tr.members[1]].callDaemon(func(ctx context.Context, client *loftlock.Client) error {
		return client.AcknowledgeFence(ctx, uint32(m.number))
	})
	tr.recorder.recordOutage(startTime)
	<-ctx.Done()
	time.Sleep(operatorDelay) // The wait limit counts from the acknowledgement.
	return err
}

// newRackFault hits a third of the machines: the faulty node,
// one more voter if that is a voter, and otherwise non-voters.
func newRackFault(name string, inject func(ctx context.Context, tr *trial, rack []int) error) fault {
	return fault{
		name: name, minNodeCount: 12, affectsSeveralNodes: true,
		appliesTo: func(c cell) bool { return c.secondFault == noSecondFault },
		inject: func(ctx context.Context, tr *trial) error {
			rack := []int{tr.expected.faultyNode}
			if tr.cell.role != memberRole && canLoseTwoVoters() {
				rack = append(rack, tr.voters[1])
			}
			return inject(ctx, tr, append(rack, tr.members[1:]...)[:len(tr.machines)/3])
		},
	}
}

func powerOffRack(_ context.Context, tr *trial, rack []int) error {
	tr.runOnAllMachines(func(m *machine) {
		if slices.Contains(rack, m.number) {
			tr.killMachine(m.number)
		}
	})
	return nil
}

// partitionRack leaves the machines of rack running and connected to each other.
func partitionRack(ctx context.Context, tr *trial, rack []int) error {
	for _, node := range rack {
		tr.recorder.recordEvent(eventDeath, node)
	}
	others := slices.DeleteFunc(tr.listAllNodes(), func(node int) bool { return slices.Contains(rack, node) })
	return filter{action: dropAction, direction: bothDirections}.applyBetween(ctx, tr.network, rack, others, lasting)
}
