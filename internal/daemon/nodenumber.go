package daemon

import (
	"fmt"
	"maps"
	"time"
)

// A client learns the node's number once, from its welcome. So a worker with node = "auto" leaves each hello unread until it has
// joined, also that of a mount's session. The exception is a daemon whose predecessor's clients wait: it keeps its stored number
// if it becomes the successor.

// numberGate is guarded by Daemon.mutex.
type numberGate struct {
	// isClosed is set until the first view. The clients that isResuming expects are never refused.
	isClosed, isResuming bool
	// waiting has the clients whose hello is unread. hasTimer is set while their refusal is scheduled.
	waiting  map[*client]struct{}
	hasTimer bool
	// announced has the node number that each client has learned before the join.
	announced map[*client]uint32
}

func newNumberGate(isNodeAutomatic, isResuming bool) numberGate {
	return numberGate{isClosed: isNodeAutomatic, isResuming: isResuming, waiting: map[*client]struct{}{}, announced: map[*client]uint32{}}
}

// getNode returns the node's number. With node = "auto" it is zero or provisional until the node has joined.
func (d *Daemon) getNode() uint32 {
	if !d.config.IsNodeAutomatic || d.runner == nil {
		return d.config.Node
	}
	return d.runner.GetNode()
}

// admitHello reports whether the hello of c can be answered now. Otherwise c waits for open.
func (g *numberGate) admitHello(c *client) bool {
	d := c.daemon
	if delete(g.waiting, c); !g.isClosed || c.connection == nil || c.hasHungUp() {
		return true
	}
	if node := d.getNode(); g.isResuming && node != 0 {
		g.announced[c] = node
		return true
	}
	if g.waiting[c] = struct{}{}; !g.isResuming && !g.hasTimer {
		g.hasTimer = true
		d.goroutines.Go(func() { g.refuseAfterTimeout(d) })
	}
	return false
}

func (g *numberGate) isWaiting(c *client) bool {
	_, isWaiting := g.waiting[c]
	return isWaiting
}

func (g *numberGate) removeClient(c *client) {
	delete(g.waiting, c)
	delete(g.announced, c)
}

// refuseAfterTimeout runs outside the loop. After half of the failure timeout it tells the waiting clients why they wait.
func (g *numberGate) refuseAfterTimeout(d *Daemon) {
	select {
	case <-d.ctx.Done():
		return
	case <-time.After(d.config.FailureTimeout / 2):
	}
	refusal := fmt.Errorf("this worker gets its node number when it joins, and has not joined: %s", d.runner.GetLocalStatus().WaitReason)
	d.post(func() {
		for refused := range maps.Clone(g.waiting) {
			refused.closeWithError(refusal)
		}
		clear(g.waiting)
		g.hasTimer = false
	})
}

// open is called with the node's final number, from its first view.
func (g *numberGate) open(node uint32) {
	closed := *g
	*g = numberGate{}
	for c, announcedNode := range closed.announced {
		if announcedNode != node {
			c.closeWithError(fmt.Errorf("this worker is now node %d, and was node %d: connect again", node, announcedNode))
		}
	}
	for c := range closed.waiting {
		c.requestTurn()
	}
}
