package requester

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

type locationState uint8

const (
	locationUnknown locationState = iota // no lookup is needed yet
	locationLookup                       // a lookup is unanswered
	locationBackoff                      // a timer repeats the lookup
	locationKnown                        // master serves generation
)

// locationRecord is the requester's record of a group.
type locationRecord struct {
	_     arena.Tag
	state locationState
	flags locationFlags
	// backoffLevel selects the next delay in backoffDelays.
	backoffLevel uint8
	master       view.MemberID
	usedAt       placement.ShortTick
	// generation only rises. Messages of any other generation are ignored.
	generation arena.Uint64
	bindings   arena.Cell
	// requests lists the unanswered requests in order. The unsent ones are at its end.
	requests arena.Cell
	// stateData belongs to the state, and is used only through the methods below.
	stateData uint32
}

func (l *locationRecord) has(flags locationFlags) bool { return l.flags&flags != 0 }

func (l *locationRecord) startLookup(token uint32) { l.state, l.stateData = locationLookup, token }

// getLookupToken returns the token of the unanswered lookup, or zero.
func (l *locationRecord) getLookupToken() uint32 {
	if l.state != locationLookup {
		return 0
	}
	return l.stateData
}

// setFirstUnsent enters or stays in locationKnown. Without a known master, all requests are unsent.
func (l *locationRecord) setFirstUnsent(request arena.Cell) {
	l.state, l.stateData = locationKnown, uint32(request)
}

// getFirstUnsent returns the first request that the known master has not been sent, or zero.
func (l *locationRecord) getFirstUnsent() arena.Cell {
	if l.state != locationKnown {
		return 0
	}
	return arena.Cell(l.stateData)
}

type locationFlags uint8

const (
	// The first three flags each call for a pass over the group's locks; see pass.go.
	needsReset locationFlags = 1 << iota
	needsRefusal
	needsUpdates
	// isUnmastered is set with needsRefusal if no master has a copy of the group.
	isUnmastered
	// isVerified is set once a lookup of this record has been answered, so that the directory lists the node as a
	// user. Until then an unsolicited generation may also predate an earlier record of the group, whose lock IDs
	// have been reused, and is not adopted.
	isVerified
	hasSentUpdates // the known master has been sent an update or a release
	isBlocked      // the group is in Requester.blocked, or in the middle of a pass
	isListedAsIdle // the group is in Requester.idle

	needsPass = needsReset | needsRefusal | needsUpdates
)

// bindingRecord holds the locks of one session and owner in one group.
type bindingRecord struct {
	_        arena.Tag
	hasOwner bool // an ownerRecord is attached
	session  SessionID
	group    arena.Cell
	// locks lists at least one lock. In a fragment, each short run of locks follows the record of their leaf.
	locks        arena.Cell
	groupLinks   arena.Links
	sessionLinks arena.Links
}

type ownerRecord struct {
	arena.AttachmentHeader
	owner uint32
}

// lockRecord is the requester's record of one lock. Its cell is the lock ID for
// the master and the handle for the client.
type lockRecord struct {
	_               arena.Tag
	grantedAtSecond [3]byte
	flags           lockFlags
	// packed holds the file index (11 bits), the kind (2) and the mode (3), which is NoMode before the first grant.
	packed uint16
	// parent is the request with lockHasRequest, the failure with lockHasFailure, and else the binding.
	parent   arena.Cell
	sequence arena.Uint64
	links    arena.Links
}

type lockFlags uint16

const (
	lockHasRequest lockFlags = 1 << iota
	lockHasFailure
	lockHasHandle // the client has been granted the lock
	// lockDirty marks a downgrade, withdrawal or release that is not yet sent.
	lockDirty
	// lockUpdating marks one that is sent and not yet confirmed.
	lockUpdating
	lockReleasing
	lockConfirm // the client waits for the confirmation
	lockNotify
	lockNotifyTry
	lockReclaimable
	lockReadsValue   // memory for a copy of the value block is reserved
	lockHasValue     // a copy of the value block is attached
	lockChangedValue // the master must store that copy, or invalidate the value block if there is none
	lockDelegated    // the node has granted the lock, and no master has confirmed its registration
	lockRegistering  // that registration has started, or that of a member
	lockCombined     // the lock is a member of a carrier; see combine.go

	lockUnconfirmed = lockDirty | lockUpdating
)

func (l *lockRecord) has(flags lockFlags) bool   { return l.flags&flags != 0 }
func (l *lockRecord) getFileIndex() uint16       { return l.packed >> 5 }
func (l *lockRecord) getKind() resource.Kind     { return resource.Kind(l.packed >> 3 & 3) }
func (l *lockRecord) getMode() resource.Mode     { return resource.Mode(l.packed & 7) }
func (l *lockRecord) setMode(mode resource.Mode) { l.packed = l.packed&^7 | uint16(mode) }

// isOnlyLocal reports whether no master can know of the lock.
func (l *lockRecord) isOnlyLocal() bool {
	return l.has(lockDelegated|lockCombined) && !l.has(lockRegistering)
}

// isHeld reports whether a client holds the lock.
func (l *lockRecord) isHeld() bool { return l.flags&(lockHasHandle|lockReleasing) == lockHasHandle }

type requestState uint8

const (
	requestUnsent   requestState = iota
	requestInFlight              // an acquisition is sent and not answered
	requestQueued                // the first lock that is not granted waits at the master
	// requestDeferred is a conversion that waits for its lock's update to be confirmed. It is not on the group's list.
	requestDeferred
	requestCombined // a carrier stands for the request, which is not on that list either
)

// requestRecord is an unanswered lock or conversion request.
type requestRecord struct {
	_            arena.Tag
	state        requestState
	flags        requestFlags
	grantedCount uint8
	detail       arena.Cell
	links        arena.Links
	// ticket is zero until the first lock that is not granted has one.
	ticket arena.Uint64
	// modes holds the mode that is asked for each lock. A conversion has one lock, and see keptModeIndex.
	modes [resource.KindCount]resource.Mode
	path  wire.Path
}

// keptModeIndex is the element of requestRecord.modes with the mode that a converted lock has after its grant.
const keptModeIndex = 1

type requestFlags uint8

const (
	requestTry requestFlags = 1 << iota
	requestIgnoresWaiters
	requestReportsQueued
	requestAllowsDelegation
	requestHasOwner   // WaitCells are reserved
	requestWasSent    // some master may have the locks that are not granted
	requestInLookup   // the unanswered lookup carries the request
	requestAwaitsSeal // it has been sent again behind a request for the seal lock
)

func (r *requestRecord) has(flags requestFlags) bool { return r.flags&flags != 0 }

// requestDetail is the second cell of a request. It is indexed by session and ID.
type requestDetail struct {
	_ arena.Tag
	// blockedModes holds the blocking notifications that wait for the client to learn the handles.
	blockedModes [resource.KindCount]resource.Mode
	_            arena.Cell // index link
	id           uint32
	binding      arena.Cell
	locks        [resource.KindCount]arena.Cell
}

func (d *requestDetail) getLocks() []arena.Cell {
	count := 1
	for count < len(d.locks) && d.locks[count] != 0 {
		count++
	}
	return d.locks[:count]
}

// failure is the reason for which a request fails.
type failure struct {
	status wire.Status
	// The other fields belong to wire.StatusMemoryLimit. node is the number of the node at its limit.
	limit             peer.Limit
	retryMilliseconds uint16
	node              uint32
}

// failureRecord replaces a request that has failed, until the master has undone it.
type failureRecord struct {
	_          arena.Tag
	lockCount  uint8
	isReported bool
	id         uint32
	binding    arena.Cell
	failure
}

const (
	groupBindingList   = arena.List(unsafe.Offsetof(bindingRecord{}.groupLinks))
	sessionBindingList = arena.List(unsafe.Offsetof(bindingRecord{}.sessionLinks))
	lockList           = arena.List(unsafe.Offsetof(lockRecord{}.links))
	requestList        = arena.List(unsafe.Offsetof(requestRecord{}.links))

	// These constants overflow, and compilation fails, if locks and leaves cannot share a list or a record exceeds a
	// cell.
	_ = (lockList - arena.NameList) + (arena.NameList - lockList)
	_ = arena.CellSize - max(unsafe.Sizeof(locationRecord{}), unsafe.Sizeof(bindingRecord{}),
		unsafe.Sizeof(ownerRecord{}), unsafe.Sizeof(lockRecord{}), unsafe.Sizeof(requestRecord{}),
		unsafe.Sizeof(requestDetail{}), unsafe.Sizeof(failureRecord{}))
)

// getLocation returns the requester's record of the group in groupCell.
func (r *recordTable) getLocation(groupCell arena.Cell) *locationRecord {
	return r.getLocationOf(r.Groups.Get(groupCell))
}

func (r *recordTable) getLocationOf(group *store.Group) *locationRecord {
	return arena.Get[locationRecord](r.Cells, group.Location, store.TagLocation)
}

// findLocationByCell is getLocation for a cell that may have been freed or reused. It returns nil if there is no record.
func (r *recordTable) findLocationByCell(groupCell arena.Cell) *locationRecord {
	if r.Groups.Check(groupCell).Location == 0 {
		return nil
	}
	return r.getLocation(groupCell)
}

func (r *recordTable) getBinding(cell arena.Cell) *bindingRecord {
	return arena.Get[bindingRecord](r.Cells, cell, store.TagBinding)
}

func (r *recordTable) getLock(cell arena.Cell) *lockRecord {
	return arena.Get[lockRecord](r.Cells, cell, store.TagLock)
}

// findLock returns the lock with the given ID or handle, which may be any number, or nil.
func (r *recordTable) findLock(id uint32) *lockRecord {
	return arena.Find[lockRecord](r.Cells, arena.Cell(id), store.TagLock)
}

func (r *recordTable) getRequest(cell arena.Cell) *requestRecord {
	return arena.Get[requestRecord](r.Cells, cell, store.TagRequest)
}

func (r *recordTable) getDetail(cell arena.Cell) *requestDetail {
	return arena.Get[requestDetail](r.Cells, cell, store.TagRequestDetail)
}

func (r *recordTable) getFailure(cell arena.Cell) *failureRecord {
	return arena.Get[failureRecord](r.Cells, cell, store.TagFailure)
}
