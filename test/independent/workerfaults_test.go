package independent

import (
	"os"
	"slices"
	"syscall"
	"time"
)

// workerFaults need setup.workerCount.
var workerFaults = []fault{
	{"isolate-workers", false, func(c *cluster, _ targets) { c.isolateNodes(c.listWorkers()...) }},
	{"isolate-workers-and-server", false, func(c *cluster, t targets) { c.isolateNodes(append(c.listWorkers(), t.voter)...) }},
	{"power-off-workers", false, func(c *cluster, _ targets) {
		c.failNodes(c.listWorkers(), func() {
			for _, m := range c.listWorkers() {
				c.powerOff(m, "killed")
			}
		})
	}},
	{"stall-workers", true, func(c *cluster, _ targets) {
		c.signalWorkers(syscall.SIGSTOP)
		time.Sleep(c.failureTimeout / 2)
		c.signalWorkers(syscall.SIGCONT)
	}},
	{"failing-worker-fences", false, func(c *cluster, _ targets) {
		c.isFenceFailing.Store(true)
		c.signalWorkers(syscall.SIGSTOP)
		time.Sleep(c.failureTimeout * 2)
		c.isFenceFailing.Store(false)
		c.signalWorkers(syscall.SIGCONT)
	}},
	{"worker-churn", false, func(c *cluster, _ targets) { c.churnWorkers() }},
}

func (c *cluster) listWorkers() []*machine {
	return slices.Clone(c.machines[c.nodeCount-c.workerCount:])
}

func (c *cluster) signalWorkers(signal syscall.Signal) {
	for _, m := range c.listWorkers() {
		m.signalDaemon(signal, "")
	}
}

// churnWorkers powers off one worker after another, and each time replaces the previous one by a daemon with an empty disk.
func (c *cluster) churnWorkers() {
	workers := c.listWorkers()
	for index := range len(workers) + 1 {
		previous, lost := workers[index%len(workers)], workers[(index+1)%len(workers)]
		c.powerOff(lost, "killed")
		c.requireNoError(os.RemoveAll(lost.getDataPath()))
		c.startDaemon(previous)
		sleepRandomly(c.random, c.failureTimeout)
		c.startClient(previous, "go")
	}
}
