package daemon

import (
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// A client learns the node's number once, from its welcome. So a worker with node = "auto" holds new connections until it
// has joined. The exception is a daemon whose predecessor's clients wait: it keeps its stored number if it becomes the successor.

// numberGate is guarded by Daemon.mutex.
type numberGate struct {
	// isClosed is set until the first view. The clients that isResuming expects are never refused.
	isClosed, isResuming bool
	// descriptors has the connections that wait.
	descriptors []int
	// announcedNode is the number that clients have learned before the join, or zero.
	announcedNode uint32
}

// getNode returns the node's number. With node = "auto" it is zero or provisional until the node has joined.
func (d *Daemon) getNode() uint32 {
	if !d.config.IsNodeAutomatic || d.runner == nil {
		return d.config.Node
	}
	return d.runner.GetNode()
}

func (d *Daemon) acceptClient(descriptor int) {
	gate := &d.numberGate
	switch {
	case !gate.isClosed || gate.isResuming && d.getNode() != 0:
		if d.attachClient(descriptor); d.view == nil && gate.announcedNode == 0 {
			gate.announcedNode = d.getNode()
		}
	case len(gate.descriptors) >= d.config.Socket.MaxConnections:
		eventloop.CloseDescriptor(descriptor)
	default:
		if gate.descriptors = append(gate.descriptors, descriptor); len(gate.descriptors) == 1 && !gate.isResuming {
			d.goroutines.Go(d.refuseHeldClients)
		}
	}
}

// refuseHeldClients runs outside the loop. After half of the failure timeout it tells the waiting clients why they wait.
func (d *Daemon) refuseHeldClients() {
	select {
	case <-d.ctx.Done():
		return
	case <-time.After(d.config.FailureTimeout / 2):
	}
	refusal := fmt.Errorf("this worker gets its node number when it joins, and has not joined: %s", d.runner.GetLocalStatus().WaitReason)
	d.post(func() {
		for _, descriptor := range d.numberGate.descriptors {
			if refused := d.attachClient(descriptor); refused != nil {
				refused.closeWithError(refusal)
			}
		}
		d.numberGate.descriptors = nil
	})
}

// openNumberGate is called with the first view.
func (d *Daemon) openNumberGate() {
	gate := d.numberGate
	d.numberGate = numberGate{}
	if gate.announcedNode != 0 && gate.announcedNode != d.getNode() {
		for client := range d.clients {
			client.closeWithError(fmt.Errorf("this worker is now node %d, and was node %d: connect again", d.getNode(), gate.announcedNode))
		}
	}
	for _, descriptor := range gate.descriptors {
		d.attachClient(descriptor)
	}
}

func (g *numberGate) closeDescriptors() {
	for _, descriptor := range g.descriptors {
		eventloop.CloseDescriptor(descriptor)
	}
	g.descriptors = nil
}
