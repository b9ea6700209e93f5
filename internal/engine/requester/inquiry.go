package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A requester that waits for a demoted master goes on following it, and also asks the directory. The group may have
// left that master, or can be taken from it. The inquiry is repeated in each housekeeping for as long as a client waits.

// inquiryCost is the memory that a listed group is charged.
const inquiryCost = 24

// Inquirer is the part of the requester that sends the inquiries.
type Inquirer struct {
	*recordTable
	// A listed group is in due or in sent. Its cell may have been freed or reused.
	isListed map[arena.Cell]bool
	due      network.WaitQueue[arena.Cell]
	sent     container.Queue[arena.Cell]
}

func newInquirer(records *recordTable) Inquirer {
	return Inquirer{
		recordTable: records,
		isListed:    make(map[arena.Cell]bool),
		due:         network.NewWaitQueue[arena.Cell](records.Network),
		sent:        container.NewQueue[arena.Cell](records.Memory.HeapBytes),
	}
}

// inquireIfDemoted takes a group in which a client may have started to wait.
func (q *Inquirer) inquireIfDemoted(groupCell arena.Cell) {
	if len(q.Network.Demoted) > 0 {
		q.startInquiry(groupCell)
	}
}

func (q *Inquirer) startInquiry(groupCell arena.Cell) {
	if q.hasDemotedMaster(q.getLocation(groupCell)) && !q.isListed[groupCell] {
		q.isListed[groupCell] = true
		*q.Memory.HeapBytes += inquiryCost
		q.due.Schedule(groupCell)
	}
}

// RepeatInquiries makes the inquiries due again.
func (q *Inquirer) RepeatInquiries() {
	for q.sent.Len() > 0 {
		q.due.Schedule(q.sent.Pop())
	}
}

// CanSendInquiries reports whether SendInquiries has work.
func (q *Inquirer) CanSendInquiries() bool { return q.due.CanResume() }

// SendInquiries sends the inquiries that are due, while the work budget lasts.
func (q *Inquirer) SendInquiries() { q.due.Resume(q.sendInquiry) }

func (q *Inquirer) sendInquiry(groupCell arena.Cell) {
	location := q.findLocationByCell(groupCell)
	if location == nil || !q.hasDemotedMaster(location) || !q.isAwaited(location) {
		delete(q.isListed, groupCell)
		*q.Memory.HeapBytes -= inquiryCost
		return
	}
	reference := getReference(q.Groups.Get(groupCell), location)
	if directory := q.GetDirectory(reference.Hash); q.Network.HasCredit(directory, network.Urgent) {
		network.Send(q.Network, directory, peer.Inquiry{Reference: reference})
	}
	q.sent.Push(groupCell)
}

// CountAwaitedGroups returns the number of groups in which a client waits for a demoted master.
func (q *Inquirer) CountAwaitedGroups() int { return len(q.isListed) }
