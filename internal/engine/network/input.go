package network

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// localFrameLength is the amount of the node's own messages that is dispatched together.
	localFrameLength = 2 << 10
	// maxRetainedLocalLength is the capacity that a buffer of those messages keeps when it is empty.
	maxRetainedLocalLength = 8 << 10
)

// Receive processes bytes from the connection to a peer, and keeps the frames that must wait for a view, for the
// lease or for the work budget. After an error the caller closes the connection.
func (n *Network) Receive(id view.MemberID, data []byte) error {
	sender := n.findPeer(id)
	if sender == nil {
		return fmt.Errorf("member %d is not a peer of member %d", id, n.self)
	}
	err := sender.inputError
	sender.inputError = nil
	if err == nil {
		err = sender.link.Receive(data)
	}
	sender.acknowledgeInput()
	return err
}

func (m *member) acknowledgeInput() {
	if m.link.CountUnadvertised() >= link.AcknowledgeBytes {
		m.sendAcknowledgement()
	}
}

// CanReceive implements link.Receiver.
func (m *member) CanReceive(clock uint64, workerVersion uint32) bool {
	if !m.network.cells.HasWorkBudget() {
		m.deferInput()
		return false
	}
	if m.network.host.CanReceive(clock, workerVersion) {
		return true
	}
	if !m.hasDeclinedInput {
		m.hasDeclinedInput, m.network.declined = true, append(m.network.declined, m)
	}
	return false
}

// ReceiveFrame implements link.Receiver.
func (m *member) ReceiveFrame(clock uint64, body []byte) error {
	if m.isReplaced { // a late message could undo what the successor has done
		return nil
	}
	m.network.Clock = max(m.network.Clock, clock)
	m.frameEpoch, m.frameAt = uint32(clock>>view.CounterBits), *m.network.now
	m.returnCredit()
	m.applyWindow()
	return m.network.Dispatch(m.id, body)
}

func (m *member) deferInput() {
	if !m.hasDeferredInput {
		m.hasDeferredInput = true
		m.network.deferred.Push(m)
	}
}

// RetryInput makes ResumeInput try the frames that Host.CanReceive has declined.
func (n *Network) RetryInput() {
	slices.SortFunc(n.declined, compareMembers)
	for _, sender := range n.declined {
		sender.hasDeclinedInput = false
		sender.deferInput()
	}
	n.declined = nil
}

// CanResumeInput reports whether ResumeInput has work.
func (n *Network) CanResumeInput() bool { return n.deferred.Len() > 0 }

// ResumeInput processes frames that Receive has kept, while the work budget lasts.
func (n *Network) ResumeInput() {
	for n.deferred.Len() > 0 && n.cells.HasWorkBudget() {
		sender := n.deferred.Pop()
		sender.hasDeferredInput = false
		if n.findMember(sender.id) == sender {
			sender.inputError = cmp.Or(sender.inputError, sender.link.Resume())
			sender.acknowledgeInput()
		}
	}
}

// HasLocalMessages reports whether ReceiveLocalMessages has work.
func (n *Network) HasLocalMessages() bool {
	return len(n.localOutput) > 0 || n.localOffset < len(n.localInput)
}

// ReceiveLocalMessages processes the node's messages to itself, while the work budget lasts. They reach
// the same handlers as any other, so that there is one grant path and no reentrancy.
func (n *Network) ReceiveLocalMessages() {
	for n.HasLocalMessages() && n.cells.HasWorkBudget() && n.host.CanReceive(0, 0) {
		if n.localOffset == len(n.localInput) {
			n.localInput, n.localOutput, n.localOffset = n.localOutput, n.localInput[:0], 0
			n.findMember(n.self).used = [classCount]int32{}
		}
		frame := n.localInput[n.localOffset:]
		if rest := frame; len(frame) > localFrameLength {
			for len(frame)-len(rest) < localFrameLength {
				rest = rest[peer.FindMessageEnd(rest):] // the node has encoded it
			}
			frame = frame[:len(frame)-len(rest)]
		}
		n.localOffset += len(frame)
		if err := n.Dispatch(n.self, frame); err != nil {
			panic(fmt.Sprintf("member %d rejected its own message: %v", n.self, err))
		}
	}
}

// Trim releases the buffers that are kept for reuse.
func (n *Network) Trim() {
	n.Node.Trim()
	if !n.HasLocalMessages() && cap(n.localInput)+cap(n.localOutput) > maxRetainedLocalLength {
		n.BufferBytes -= cap(n.localInput)
		n.localInput, n.localOffset = nil, 0
		n.setLocalOutput(nil)
	}
	for _, trimmed := range n.members {
		if trimmed.charges.Len() == 0 {
			trimmed.charges.Clear()
		}
	}
}
