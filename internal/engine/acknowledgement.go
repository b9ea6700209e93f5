package engine

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// Acknowledgements are the answers that a node awaits from its peers.
type Acknowledgements struct {
	offsets map[view.MemberID]uint64
}

// RequestAcknowledgements sends each other server a frame, which that one acknowledges only once it has the node's present view.
func (e *Engine) RequestAcknowledgements() Acknowledgements {
	awaited := Acknowledgements{offsets: make(map[view.MemberID]uint64)}
	for _, member := range e.node.View.Members {
		if member.ID != e.node.Self && e.node.MayBeRunning(member.ID) {
			awaited.offsets[member.ID] = e.node.Network.RequestAcknowledgement(member.ID)
		}
	}
	return awaited
}

// HasAcknowledgements reports whether each peer of awaited has answered, has been replaced or has left the view.
func (e *Engine) HasAcknowledgements(awaited Acknowledgements) bool {
	for id, offset := range awaited.offsets {
		if e.node.MayBeRunning(id) && !e.node.Network.HasProcessed(id, offset) {
			return false
		}
		delete(awaited.offsets, id)
	}
	return true
}

// ProbePeers makes each silent server a suspect, even one to which the node has nothing else to send.
func (e *Engine) ProbePeers() {
	for _, member := range e.node.View.Members {
		if e.node.MayBeRunning(member.ID) {
			e.node.Network.Probe(member.ID)
		}
	}
}
