package locktable

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// The tags of this package's records.
const (
	// TagLock marks the cells that the Table's methods accept as locks.
	TagLock = arena.FirstUserTag + iota
	tagFile
	tagQueue
	tagWaiter
	tagValue
	// FirstUserTag is the first tag that this package does not use.
	FirstUserTag
)

// fileRecord holds the three resources of one file.
type fileRecord struct {
	_ arena.Tag
	// queueKinds and valueKinds have a bit for each kind with an attached queue or value.
	queueKinds uint8
	index      uint16
	_          arena.Cell // index link
	group      arena.Cell
	// locks[kind] lists every lock on the resource: first the holders of CW or
	// stronger, then those of CR, then those of NL. The holders of the first
	// part all have one mode, so the head has the strongest granted mode.
	locks      [resource.KindCount]arena.Cell
	valueKinds uint8
}

// Options holds the properties of a lock that last as long as the lock.
type Options uint8

// The lock options.
const (
	OptionNotify Options = 1 << iota // report when the lock blocks a waiter
	OptionValue                      // the holder reads the value block
)

// Lock is the master's record of one lock. A new request that waits holds NL.
// Only the Table changes it.
type Lock struct {
	_       arena.Tag
	Mode    resource.Mode
	Kind    resource.Kind
	Options Options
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

// queueRecord is attached to a file, by kind, while the resource has a waiter
// or an unacknowledged grant.
type queueRecord struct {
	arena.AttachmentHeader
	waiters arena.Cell
	// firstUnacknowledged is the first waiter whose ticket is not acknowledged.
	firstUnacknowledged      arena.Cell
	exclusiveCount           uint32 // waiters for EX
	unacknowledgedGrantCount uint32
}

// The indexes of a queue's flags in its header's Data.
const (
	// queueMayUnblockReaders is set when a CR waiter behind the head may be grantable.
	queueMayUnblockReaders = iota
	// queueIsNotified is set once the holders that block the head have been notified.
	queueIsNotified
)

// waiterRecord is attached to a lock that waits. Its header's Data holds the
// requested mode and the ticketState.
type waiterRecord struct {
	arena.AttachmentHeader
	links  arena.Links
	ticket arena.Uint64
}

func (w *waiterRecord) getMode() resource.Mode     { return resource.Mode(w.Data[0]) }
func (w *waiterRecord) getState() ticketState      { return ticketState(w.Data[1]) }
func (w *waiterRecord) setState(state ticketState) { w.Data[1] = uint8(state) }

type ticketState uint8

const (
	// ticketImported is the state of a migrated waiter until its requester has
	// repeated the request. Before that the requester would ignore a ticket.
	ticketImported ticketState = iota
	ticketUnsent
	ticketSent
	ticketAcknowledged
)

const (
	lockList   = arena.List(unsafe.Offsetof(Lock{}.links))
	waiterList = arena.List(unsafe.Offsetof(waiterRecord{}.links))

	// This constant overflows, and compilation fails, if a record exceeds a cell.
	_ = arena.CellSize - max(unsafe.Sizeof(fileRecord{}), unsafe.Sizeof(Lock{}),
		unsafe.Sizeof(queueRecord{}), unsafe.Sizeof(waiterRecord{}))
)

// GetLock returns the record of a lock.
func (t *Table) GetLock(cell arena.Cell) *Lock { return arena.Get[Lock](t.cells, cell, TagLock) }

func (t *Table) getFile(cell arena.Cell) *fileRecord {
	return arena.Get[fileRecord](t.cells, cell, tagFile)
}

func (t *Table) getWaiter(cell arena.Cell) *waiterRecord {
	return arena.Get[waiterRecord](t.cells, cell, tagWaiter)
}
