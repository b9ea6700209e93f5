package engine

import (
	"cmp"
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
)

// This file passes a peer's bytes to its link, and acknowledges them.

// Receive processes bytes from the connection to a peer. After an error the caller closes the connection.
func (e *Engine) Receive(id view.MemberID, data []byte) error {
	if e.findLink(id) == nil {
		return fmt.Errorf("member %d is not a peer in the view of epoch %d", id, e.view.Epoch)
	}
	sender := e.findPeer(id)
	err := sender.inputError
	if sender.inputError = nil; err == nil {
		err = sender.link.Receive(data)
	}
	e.acknowledgeInput(sender, link.AcknowledgeBytes)
	return err
}

// acknowledgeInput sends a frame if at least minBytes of input are unacknowledged.
func (e *Engine) acknowledgeInput(sender *peer, minBytes int) {
	if sender.link.CountUnadvertised() >= minBytes {
		e.sendAcknowledgement(sender)
	}
}

func (e *Engine) sendAcknowledgement(sender *peer) {
	sender.link.Append(nil)
	e.markReady(sender)
}

// resumeInput processes the frames that waited for a view or for the lease.
func (e *Engine) resumeInput() {
	if !e.peers.hasDeferredInput {
		return
	}
	e.peers.hasDeferredInput = false
	for _, sender := range e.peers.members {
		if sender.link != nil {
			sender.inputError = cmp.Or(sender.inputError, sender.link.Resume())
			e.acknowledgeInput(sender, link.AcknowledgeBytes)
		}
	}
}

// CanReceive implements link.Receiver. A frame from a later epoch waits for that
// view, so a receiver always knows every member and shard that the sender did.
func (p *peer) CanReceive(clock uint64) bool {
	return getEpoch(clock) <= p.engine.view.Epoch && p.engine.canServe()
}

// ReceiveFrame implements link.Receiver.
func (p *peer) ReceiveFrame(clock uint64, body []byte) error {
	p.engine.links.Clock = max(p.engine.links.Clock, clock)
	return p.engine.dispatchAll(p.id, body)
}
