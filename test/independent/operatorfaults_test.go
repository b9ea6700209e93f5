package independent

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// onlyVoterFaults need a cluster with one voter, which is the coordinator.
var onlyVoterFaults = []fault{
	{"restart-only-voter", false, func(c *cluster, t targets) {
		t.coordinator.killDaemon()
		sleepRandomly(c.random, 2*c.failureTimeout)
	}},
	{"kill-member", false, func(c *cluster, t targets) { c.failNode(t.member, t.member.killDaemon) }},
	{"old-disk-only-voter", false, func(c *cluster, t targets) { c.replaceOnlyVoterDisk(t, true) }},
	{"empty-disk-only-voter", false, func(c *cluster, t targets) { c.replaceOnlyVoterDisk(t, false) }},
}

// saveDisk copies the data directory for replaceDisk.
func (c *cluster) saveDisk(m *machine) {
	daemon := m.signalDaemon(syscall.SIGSTOP, "")
	if daemon.isRunning() {
		waitForThreadStates(daemon.command.Process.Pid, "TZX")
	}
	c.requireNoError(os.RemoveAll(m.getDataPath() + ".old"))
	c.requireNoError(os.CopyFS(m.getDataPath()+".old", os.DirFS(m.getDataPath())))
	daemon.sendSignal(syscall.SIGCONT)
}

// acknowledgeFence has an operator confirm a death that the fence agent cannot, after trying the same on a live node.
func (c *cluster) acknowledgeFence(victim, operator *machine) {
	acknowledge := func() ([]byte, error) {
		return operator.buildCommand("fence", "ack", strconv.Itoa(victim.number)).CombinedOutput()
	}
	if output, err := acknowledge(); err == nil {
		c.t.Errorf("`fence ack` accepted the live node %d: %s", victim.number, output)
	}
	c.isAgentFailing.Store(true)
	defer c.isAgentFailing.Store(false)
	c.failNode(victim, func() {
		victim.killDaemon()
		time.Sleep(c.failureTimeout / 2) // The clients keep writing.
		c.powerOff(victim, "killed")
		// The death may not be committed yet. Under `lease`, the removal may also precede the command.
		waitUntil(c.failureTimeout, 100*time.Millisecond, func() bool {
			_, err := acknowledge()
			return err == nil
		})
	})
}

// recoverCluster powers off every machine, empties the disks of lost, and runs `loftlock recover` on seed.
func (c *cluster) recoverCluster(seed *machine, lost ...*machine) {
	for _, m := range c.machines {
		c.powerOff(m, "killed")
	}
	for _, m := range lost {
		c.replaceDisk(m, false)
	}
	command := exec.Command(*binaryPath, "recover", "--all-stopped", "--config", seed.getConfigurationPath(), "--voters", strconv.Itoa(c.voterCount))
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %v: %s", command, err, output)
	}
}

// recoverLostVoters recovers from the loss of two voters' disks. Once the cluster has three
// voters again, the recovered node gets back the disk from its time as the only one.
func (c *cluster) recoverLostVoters(t targets) {
	seed := drawElement(c.random, c.machines[:c.voterCount])
	c.recoverCluster(seed, t.voter, t.otherVoter)
	c.saveDisk(seed)
	c.restoreCluster()
	c.recordEvent(event{Type: eventFault, Detail: "old-disk"})
	c.replaceDisk(seed, true)
}

// replaceOnlyVoterDisk makes the only voter forget that it has removed a member, which is cut off and still
// runs under `lease` fencing. The voter first reaches only that member. It must not resume until `recover`.
func (c *cluster) replaceOnlyVoterDisk(t targets, isOld bool) {
	voter, removed := t.coordinator, t.member
	c.saveDisk(voter)
	c.failNode(removed, func() {
		c.network.setPartition(func(sender, receiver int) bool { return sender == removed.number || receiver == removed.number })
	})
	c.auditSurvivors(removed) // Resumption also covers the requests made meanwhile, which the next outage must not catch.
	c.replaceDisk(voter, isOld)
	c.network.resetConnections()
	pair := []int{voter.number, removed.number}
	c.network.setPartition(func(sender, receiver int) bool {
		return slices.Contains(pair, sender) != slices.Contains(pair, receiver)
	})
	c.startDaemon(voter)
	time.Sleep(c.failureTimeout)
	c.network.setPartition(nil)
	time.Sleep(2 * c.failureTimeout)
	if status := c.requireStatus(voter, 0); slices.ContainsFunc(status.Nodes, func(node nodeStatus) bool {
		return node.Node == voter.number && node.State == "active"
	}) {
		c.t.Errorf("the only voter, node %d, is active on a disk that lacks a removal: %+v", voter.number, status)
	}
	c.recoverCluster(voter)
}
