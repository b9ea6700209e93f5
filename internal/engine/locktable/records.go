package locktable

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The tags of this package's records.
const (
	// TagLock marks the cells that the Table's methods accept as locks.
	TagLock = arena.FirstUserTag + iota
	tagFile
	tagName
	tagNames
	tagQueue
	tagQueueDetail
	tagWaiter
	// TagValue marks the cells that GetValueResource accepts.
	TagValue
	tagBackup
	tagRange
	tagExtent
	tagRangeWait
	tagRangeIndex
	tagRangeRoots
	tagTreeNode
	tagTicketSummary
	// FirstUserTag is the first tag that this package does not use.
	FirstUserTag
)

// fileRecord holds the three resources of one file.
type fileRecord struct {
	_ arena.Tag
	// The file's index is lowIndex, and above it the bits of flags from indexShift on.
	lowIndex uint8
	flags    fileFlags
	_        arena.Cell // index link
	group    arena.Cell
	// name is zero for a file that its index alone identifies.
	name arena.Cell
	// locks[kind] is the first of the resource's locks; see holders.go.
	locks [resource.KindCount]arena.Cell
}

// fileFlags has one bit of each flag for each kind.
type fileFlags uint16

const (
	hasQueue fileFlags = 1 << (iota * resource.KindCount)
	hasValue
	hasValueReservation

	indexShift = 12
)

func (f *fileRecord) getIndex() uint16 { return uint16(f.flags>>indexShift)<<8 | uint16(f.lowIndex) }

func (f *fileRecord) has(flag fileFlags, kind resource.Kind) bool { return f.flags>>(kind&3)&flag != 0 }

// namesRecord is attached to a group that has named files, and lists their names.
type namesRecord struct {
	arena.AttachmentHeader
	names arena.Cell
	count uint32
}

// Lock is the master's record of one lock. A new request that waits holds NL.
// Only the Table changes it.
type Lock struct {
	_       arena.Tag
	Mode    resource.Mode
	Kind    resource.Kind
	Options peer.LockOptions
	_       arena.Cell // index link
	file    arena.Cell
	links   arena.Links
	ID      uint32
	Owner   view.MemberID
	// notifiedModes holds the waiters' modes of which the holder has been told.
	notifiedModes resource.ModeSet
	state         lockState
}

type lockState uint8

const (
	lockGranted lockState = iota
	lockWaiting
	// lockUnacknowledged is a grant from the queue whose requester may know
	// neither of the grant nor of its ticket.
	lockUnacknowledged
)

// IsWaiting reports whether the lock is in the wait queue.
func (l *Lock) IsWaiting() bool { return l.state == lockWaiting }

// NeedsAcknowledgement reports whether the requester must acknowledge the lock's grant.
func (l *Lock) NeedsAcknowledgement() bool { return l.state == lockUnacknowledged }

// queueRecord is attached to a file, by kind, while the resource has a waiter
// or an unacknowledged grant.
type queueRecord struct {
	arena.AttachmentHeader
	waiters arena.Cell
	// Every waiter before firstUnacknowledged, or every one if it is zero, has acknowledged its ticket.
	firstUnacknowledged      arena.Cell
	unacknowledgedGrantCount uint32
	detail                   arena.Cell
}

// queueDetail is the second cell of a queue.
type queueDetail struct {
	_     arena.Tag
	flags queueFlags
	// blockedOn is the member for whose credit the queue waits, or zero.
	blockedOn view.MemberID
	// waiterCounts counts the waiters for CW, PR, PW and EX.
	waiterCounts [4]uint32
	// No waiter before waiterCursor, or none if it is zero, asks for CR or EX.
	// Among waiters for ranges, it is the next one to make pending.
	waiterCursor arena.Cell
	// holderCursor is the next lock of the pass that queueIsScanning marks, or zero at its end.
	holderCursor arena.Cell
}

type queueFlags uint8

const (
	// queueHasPendingGrants is set while a waiter may be grantable. Without it, the queue is settled.
	queueHasPendingGrants queueFlags = 1 << iota
	// queueRepeatsGrants is set until a new master has repeated the unacknowledged grants.
	queueRepeatsGrants
	queueIsScanning
	// queueIsNotified is set once the holders that block the first waiter have been notified.
	queueIsNotified
	// queueIsScheduled is set while the queue waits for the next step's work budget.
	queueIsScheduled
	// queueRepeatsPass is set if all waiters for ranges must be examined again.
	queueRepeatsPass
	// queueHasFullWindow is set while sendTickets has sent all that it may, so that a new waiter costs no scan.
	queueHasFullWindow
)

// queue joins the records of one resource's queue.
type queue struct {
	*queueRecord
	*queueDetail
	cell arena.Cell
	file *fileRecord
	kind resource.Kind
}

// waiterRecord is attached to a lock that waits. Its header's Data holds the
// requested mode and the ticketState.
type waiterRecord struct {
	arena.AttachmentHeader
	links  arena.Links
	ticket arena.Uint64
}

// getMode returns the mode that the waiter will be granted. That is PW for a conversion between PR and CW:
// until its requester has the grant, the lock must exclude what either mode excludes.
func (w *waiterRecord) getMode() resource.Mode          { return resource.Mode(w.Data[0] & 15) }
func (w *waiterRecord) getRequestedMode() resource.Mode { return resource.Mode(w.Data[0] >> 4) }
func (w *waiterRecord) getState() ticketState           { return ticketState(w.Data[1]) }
func (w *waiterRecord) setState(state ticketState)      { w.Data[1] = uint8(state) }

type ticketState uint8

const (
	// ticketImported is the state of a migrated waiter until its requester has
	// repeated the request. Before that the requester would ignore a ticket.
	ticketImported ticketState = iota
	// ticketNew is the state of a ticket that no master has sent, and that may therefore change.
	ticketNew
	ticketUnsent
	ticketSent
	ticketAcknowledged
)

const (
	waiterList = arena.List(unsafe.Offsetof(waiterRecord{}.links))

	// This constant overflows, and compilation fails, if a record exceeds a cell.
	_ = arena.CellSize - max(unsafe.Sizeof(fileRecord{}), unsafe.Sizeof(Lock{}), unsafe.Sizeof(namesRecord{}),
		unsafe.Sizeof(queueRecord{}), unsafe.Sizeof(queueDetail{}), unsafe.Sizeof(waiterRecord{}), unsafe.Sizeof(Backup{}))
)

// GetLock returns the record of a lock.
func (t *Table) GetLock(cell arena.Cell) *Lock { return arena.Get[Lock](t.cells, cell, TagLock) }

func (t *Table) getFile(cell arena.Cell) *fileRecord {
	return arena.Get[fileRecord](t.cells, cell, tagFile)
}

func (t *Table) getWaiter(cell arena.Cell) *waiterRecord {
	return arena.Get[waiterRecord](t.cells, cell, tagWaiter)
}
