package independent

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"
)

const (
	burstCount = 2
	// idleDuration lets every timer that the previous load has set expire.
	idleDuration = 4 * time.Second
	// burstDuration outlasts a lease, so that a renewal which the load delays suspends the node.
	burstDuration     = defaultFailureTimeout * 3 / 2
	meanBurstInterval = 700 * time.Microsecond
	burstGroupCount   = 50
)

// applyIntermittentLoad replaces all load, including the harness's own requests, by that of burst clients.
func (c *cluster) applyIntermittentLoad() {
	c.migrationMutex.Lock()
	defer c.migrationMutex.Unlock()
	c.stopClients(listClients(c.machines...))
	var clients []*clientProcess
	for _, m := range c.machines {
		clients = append(clients, c.startClient(m, "burst"))
	}
	if !waitForAnswers(clients, 0) {
		c.failWithDumps()
	}
	c.stopClients(clients)
}

// startBurstLoop alternates between no requests and an open loop without a pause. An audit waits for its end.
func (w *worker) startBurstLoop() {
	w.startResident(func(func()) {
		random := rand.New(rand.NewPCG(w.Seed, 0))
		for range burstCount {
			time.Sleep(idleDuration)
			w.sendBurst(random)
		}
	})
}

func (w *worker) sendBurst(random *rand.Rand) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for endTime := time.Now().Add(burstDuration); time.Now().Before(endTime) && w.stopped.Err() == nil; {
		// time.Sleep rounds up to a millisecond, in which the daemon would become idle.
		interval := syscall.NsecToTimespec(int64(random.ExpFloat64() * float64(meanBurstInterval)))
		_ = syscall.Nanosleep(&interval, nil) // A signal only shortens the interval.
		if w.client.Suspended() {
			w.recordEvent(event{Type: eventSuspension, Client: w.Name, Node: w.Node})
			return
		}
		call := event{
			Resource: fmt.Sprintf("/burst/beauty.%02d%02d.exr", random.IntN(burstGroupCount), random.IntN(4)),
			Mode:     drawElement(random, []string{"PR", "PR", "PR", "EX"}),
		}
		requests.Go(func() {
			if held := w.acquireLock(call, 0); held != nil {
				w.releaseLock(held)
			}
		})
	}
}
