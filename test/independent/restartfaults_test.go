package independent

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

const (
	// A node combines the PR requests of a queue of either length. The long one exceeds a master's bound on a search.
	shortQueueLength = 8
	longQueueLength  = 2200
)

// restartPlan is a fault in which daemons restart, every lock and ticket must stay, and no node may be fenced.
type restartPlan struct {
	name string
	// chooseOwners returns the one or two machines whose clients hold the staged locks.
	chooseOwners func(targets) []*machine
	queueLength  int
	inject       func(*restartRun)
}

func chooseFirst(t targets) []*machine       { return []*machine{t.first} }
func chooseTwo(t targets) []*machine         { return []*machine{t.first, t.second} }
func chooseMember(t targets) []*machine      { return []*machine{t.member} }
func chooseCoordinator(t targets) []*machine { return []*machine{t.coordinator} }

var restartPlans = []restartPlan{
	{"restart", chooseFirst, shortQueueLength, func(r *restartRun) { r.restartDaemons(r.owners...) }},
	{"restart-coordinator", chooseCoordinator, shortQueueLength, func(r *restartRun) { r.restartDaemons(r.owners...) }},
	{"restart-two", chooseTwo, shortQueueLength, func(r *restartRun) { r.restartDaemons(r.owners...) }},
	{"restart-all", chooseTwo, shortQueueLength, func(r *restartRun) { r.restartDaemons(r.machines...) }},
	{"restart-long-queue", chooseFirst, longQueueLength, func(r *restartRun) { r.restartDaemons(r.owners...) }},
	{"late-start", chooseFirst, shortQueueLength, func(r *restartRun) {
		r.stopDaemons(r.owners...)
		time.Sleep(r.failureTimeout / 3)
		r.startSuccessors(r.owners...)
	}},
	{"late-replay", chooseFirst, shortQueueLength, func(r *restartRun) {
		defer r.pauseLateClients(r.owners[0])()
		r.restartDaemons(r.owners...)
		time.Sleep(r.failureTimeout / 4)
	}},
	{"overlapping-restarts", chooseTwo, shortQueueLength, func(r *restartRun) {
		defer r.pauseLateClients(r.owners[0])()
		r.restartDaemons(r.owners[0])
		sleepRandomly(r.random, r.failureTimeout/6)
		r.restartDaemons(r.owners[1])
		time.Sleep(r.failureTimeout / 6)
	}},
	{"rolling-restart", chooseTwo, shortQueueLength, func(r *restartRun) {
		for _, m := range slices.Concat(r.owners, r.others) {
			r.restartDaemons(m)
			r.restoreDaemons()
		}
	}},
	// After two demotions the node has fewer shards than its successor gets.
	{"restart-after-stalls", chooseMember, shortQueueLength, func(r *restartRun) {
		for range 2 {
			pauseDaemon(r.owners[0], r.failureTimeout/4)
			time.Sleep(r.failureTimeout / 4)
		}
		r.restartDaemons(r.owners...)
	}},
	{"restart-in-stall", chooseFirst, shortQueueLength, func(r *restartRun) { r.restartAfterPause(r.failureTimeout / 4) }},
	{"restart-beside-stall", chooseFirst, shortQueueLength, func(r *restartRun) {
		stalled := drawElement(r.random, r.others)
		r.restartDuring(r.failureTimeout/4, func() { pauseDaemon(stalled, r.failureTimeout/3) })
	}},
	{"restart-beside-drain", chooseFirst, shortQueueLength, func(r *restartRun) {
		r.restartDuring(2*time.Second, func() { r.drainNode(r.others[stagedPeerCount]) })
	}},
	// The master of the locks that are released in the restart gets the successor's views late.
	{"restart-beside-outage", chooseMember, shortQueueLength, func(r *restartRun) {
		defer startBackground(func(context.Context) { r.blockLink(r.others[0], r.coordinator) })()
		r.restartAfterPause(100 * time.Millisecond)
	}},
	{"restart-in-outage", chooseFirst, shortQueueLength, func(r *restartRun) {
		peer := drawElement(r.random, r.others)
		r.restartDuring(r.failureTimeout/6, func() { r.blockLink(r.owners[0], peer) })
	}},
}

// restartFaults has each plan as a planned restart and as a crash.
var restartFaults = slices.Concat(listRestartFaults("-sigterm", syscall.SIGTERM), listRestartFaults("-sigkill", syscall.SIGKILL))

func listRestartFaults(suffix string, signal syscall.Signal) (list []fault) {
	for _, plan := range restartPlans {
		list = append(list, fault{plan.name + suffix, false, func(c *cluster, t targets) { c.runRestartPlan(plan, signal, t) }})
	}
	return list
}

func (f fault) keepsLocks() bool {
	return slices.ContainsFunc(restartFaults, func(other fault) bool { return other.name == f.name })
}

// restartRun is one execution of a restartPlan.
type restartRun struct {
	*cluster
	signal      syscall.Signal
	coordinator *machine
	// The first stagedPeerCount of others have a staged client, and the first is a server other than the coordinator.
	owners, others []*machine
	// startContention runs the contention stage, in its first call.
	startContention func()
}

// runRestartPlan has new staged clients take their locks, injects the fault, and has them verify and release the locks.
func (c *cluster) runRestartPlan(plan restartPlan, signal syscall.Signal, t targets) {
	r := &restartRun{cluster: c, signal: signal, coordinator: t.coordinator, owners: plan.chooseOwners(t)}
	for _, index := range c.random.Perm(c.nodeCount) {
		if m := c.machines[index]; !slices.Contains(r.owners, m) {
			r.others = append(r.others, m)
		}
	}
	if r.others[0] == t.coordinator {
		slices.Reverse(r.others)
	}
	if c.workerCount > 0 { // The first peer masters groups.
		index := slices.IndexFunc(r.others, func(m *machine) bool { return m != t.coordinator && !slices.Contains(c.listWorkers(), m) })
		r.others[0], r.others[index] = r.others[index], r.others[0]
	}
	clients := r.startStagedClients(plan.queueLength)
	runStage := func() {
		if !waitForAnswers(clients, 0) {
			c.failWithDumps()
		}
	}
	for range setupStages {
		runStage()
	}
	// A paused client answers only after the fault.
	var contention sync.WaitGroup
	r.startContention = sync.OnceFunc(func() { contention.Go(func() { waitForAnswers(clients, 0) }) })
	plan.inject(r)
	contention.Wait()
	c.restoreDaemons()
	runStage()
	c.stopClients(clients)
}

func (r *restartRun) startStagedClients(queueLength int) (clients []*clientProcess) {
	peers := r.others[:stagedPeerCount]
	r.staging = &staging{
		Generation: r.clientCount, Owners: listNumbers(r.owners), Peers: listNumbers(peers), QueueLength: queueLength, StoresByUnlock: r.storesByUnlock,
	}
	defer func() { r.staging = nil }()
	knownissue.Logf(r.t, "staging %+v", *r.staging)
	for _, m := range slices.Concat(r.owners, peers) {
		clients = append(clients, r.startClient(m, "early"))
	}
	for _, m := range r.owners {
		clients = append(clients, r.startClient(m, "late"))
	}
	return clients
}

func listNumbers(machines []*machine) (numbers []int) {
	for _, m := range machines {
		numbers = append(numbers, m.number)
	}
	return numbers
}

func (r *restartRun) restartDaemons(machines ...*machine) {
	r.stopDaemons(machines...)
	r.startSuccessors(machines...)
}

func (r *restartRun) stopDaemons(machines ...*machine) {
	for _, m := range machines {
		m.signalDaemon(r.signal, causeRestart).sendSignal(syscall.SIGCONT)
	}
	for _, m := range machines {
		if !m.getDaemon().waitForExit(recoveryTimeout) {
			r.t.Errorf("node %d runs %v after signal %d", m.number, recoveryTimeout, r.signal)
		}
	}
	time.Sleep(r.contentionDelay)
	r.startContention()
}

// startSuccessors starts the daemons and assigns the running clients to them, so that restoreCluster replaces none.
func (r *restartRun) startSuccessors(machines ...*machine) {
	for _, m := range machines {
		r.startDaemon(m)
		m.mutex.Lock()
		for _, client := range m.clients {
			client.settings.Daemon = m.daemon.command.Process.Pid
		}
		m.mutex.Unlock()
	}
}

// restartAfterPause has the owner's clients send their releases to a daemon that is stopped for duration, and restarts it.
func (r *restartRun) restartAfterPause(duration time.Duration) {
	r.owners[0].signalDaemon(syscall.SIGSTOP, "")
	r.startContention()
	time.Sleep(duration)
	r.restartDaemons(r.owners[0])
}

// restartDuring calls inject, and restarts the owners' daemons up to maximumDelay after its start.
func (r *restartRun) restartDuring(maximumDelay time.Duration, inject func()) {
	delay := drawDuration(r.random, maximumDelay)
	defer startBackground(func(context.Context) {
		time.Sleep(delay)
		r.restartDaemons(r.owners...)
	})()
	inject()
}

func (r *restartRun) blockLink(first, second *machine) {
	pair := []int{first.number, second.number}
	r.holdPartition(r.failureTimeout/3, func(sender, receiver int) bool {
		return slices.Contains(pair, sender) && slices.Contains(pair, receiver)
	})
}

// pauseLateClients stops m's late client, and one of its Go client, Python client and mount, until resume is called.
func (r *restartRun) pauseLateClients(m *machine) (resume func()) {
	interfaces := []string{"late", drawElement(r.random, []string{"go", "python", "mount"})}
	sendSignal := func(signal syscall.Signal) {
		for _, client := range listClients(m) {
			if slices.Contains(interfaces, client.settings.Interface) {
				client.sendSignal(signal)
				for _, childID := range listChildren(client.command.Process.Pid) {
					_ = syscall.Kill(childID, signal) // The mount may have exited.
				}
			}
		}
	}
	sendSignal(syscall.SIGSTOP)
	return func() { sendSignal(syscall.SIGCONT) }
}
