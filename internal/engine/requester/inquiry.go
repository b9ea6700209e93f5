package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A requester that waits for a demoted master goes on following it, and also asks the directory. The group may have
// left that master, or can be taken from it. The inquiry is repeated in each housekeeping for as long as a client waits.

// inquiryCost is the memory that a listed group is charged.
const inquiryCost = 24

type inquiryState struct {
	// A listed group is in due or in sent. Its cell may have been freed or reused.
	isListed map[arena.Cell]bool
	due      network.WaitQueue[arena.Cell]
	sent     container.Queue[arena.Cell]
}

func newInquiryState(host *node.Node) inquiryState {
	return inquiryState{
		isListed: make(map[arena.Cell]bool),
		due:      network.NewWaitQueue[arena.Cell](host.Network),
		sent:     container.NewQueue[arena.Cell](host.Memory.HeapBytes),
	}
}

// inquireIfDemoted takes a group in which a client may have started to wait.
func (r *Requester) inquireIfDemoted(groupCell arena.Cell) {
	if len(r.Network.Demoted) > 0 {
		r.startInquiry(groupCell)
	}
}

func (r *Requester) hasDemotedMaster(location *locationRecord) bool {
	return location.state == locationKnown && location.master != r.Self && r.Network.IsDemoted(location.master)
}

func (r *Requester) startInquiry(groupCell arena.Cell) {
	if state := &r.inquiries; r.hasDemotedMaster(r.getLocation(groupCell)) && !state.isListed[groupCell] {
		state.isListed[groupCell] = true
		*r.Memory.HeapBytes += inquiryCost
		state.due.Schedule(groupCell)
	}
}

// isAwaited reports whether a client waits for a group's master, as far as its first maxUserCheckCount locks show.
func (r *Requester) isAwaited(location *locationRecord) bool {
	return location.requests != 0 || location.has(hasSentUpdates|needsUpdates) &&
		r.mayHaveLock(location, func(lock *lockRecord) bool {
			return lock.has(lockConfirm|lockHasFailure) || lock.has(lockUnconfirmed) && lock.has(lockHasRequest)
		})
}

// RepeatInquiries makes the inquiries due again.
func (r *Requester) RepeatInquiries() {
	for state := &r.inquiries; state.sent.Len() > 0; {
		state.due.Schedule(state.sent.Pop())
	}
}

// CanSendInquiries reports whether SendInquiries has work.
func (r *Requester) CanSendInquiries() bool { return r.inquiries.due.CanResume() }

// SendInquiries sends the inquiries that are due, while the work budget lasts.
func (r *Requester) SendInquiries() { r.inquiries.due.Resume(r.sendInquiry) }

func (r *Requester) sendInquiry(groupCell arena.Cell) {
	state, location := &r.inquiries, r.findLocationByCell(groupCell)
	if location == nil || !r.hasDemotedMaster(location) || !r.isAwaited(location) {
		delete(state.isListed, groupCell)
		*r.Memory.HeapBytes -= inquiryCost
		return
	}
	reference := getReference(r.Groups.Get(groupCell), location)
	if directory := r.GetDirectory(reference.Hash); r.Network.HasCredit(directory, network.Urgent) {
		network.Send(r.Network, directory, peer.Inquiry{Reference: reference})
	}
	state.sent.Push(groupCell)
}

// CountAwaitedGroups returns the number of groups in which a client waits for a demoted master.
func (r *Requester) CountAwaitedGroups() int { return len(r.inquiries.isListed) }
