package engine

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	tagGroup = locktable.FirstUserTag + iota
	tagRequester
	tagBinding
	tagOwner
	tagLock
	tagValue
	tagRequest
	tagRequestDetail
	tagMaster
	tagUsage
	tagEntry
	tagHolders
)

// groupRecord holds a group's key once for the three roles of the node.
type groupRecord struct {
	_         arena.Tag
	hasDigits bool
	keyLength uint16
	_         arena.Cell // index link
	hash      uint32
	key       arena.Cell
	requester arena.Cell
	master    arena.Cell
	entry     arena.Cell
}

type locationState uint8

const (
	locationUnknown locationState = iota // no lookup is needed yet
	locationLookup                       // the lookup with token is unanswered
	locationBackoff                      // a timer repeats the lookup
	locationKnown                        // master serves generation
)

// requesterRecord is the requester's part of a group.
type requesterRecord struct {
	_            arena.Tag
	state        locationState
	flags        requesterFlags
	attemptCount uint8
	// master is the node that serves or served generation, or zero if none has been followed in it.
	master       view.MemberID
	usedAtSecond uint16
	// generation only rises. Messages of any other generation are ignored.
	generation arena.Uint64
	bindings   arena.Cell
	// requests lists the unanswered requests in order. The unsent ones are at its end.
	requests arena.Cell
	token    uint32
}

type requesterFlags uint8

const (
	// requesterVerified is set once a lookup of this record has been answered.
	// Until then an unsolicited generation may predate an earlier record of the
	// group, whose lock IDs have been reused, and is not adopted.
	requesterVerified requesterFlags = 1 << iota
	requesterHasDirtyLocks
	requesterHasSentUpdates // the known master has been sent an update or a release
	requesterBlocked        // the group is on the blocked list of its master's or its directory's link
)

// bindingRecord holds the locks of one session and owner in one group.
type bindingRecord struct {
	_            arena.Tag
	flags        bindingFlags
	session      SessionID
	group        arena.Cell
	locks        arena.Cell
	groupLinks   arena.Links
	sessionLinks arena.Links
}

type bindingFlags uint8

const (
	bindingHasOwner bindingFlags = 1 << iota // an ownerRecord is attached
	bindingDetached                          // the session has closed, and its ID may be in use again
)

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
	// packed holds the file index (10 bits), the kind (2) and the mode (3), which is NoMode before the first grant.
	packed uint16
	// parent is the request if lockHasRequest is set, and else the binding.
	parent   arena.Cell
	links    arena.Links
	sequence arena.Uint64
}

type lockFlags uint16

const (
	lockHasRequest lockFlags = 1 << iota
	// lockDirty marks a downgrade, withdrawal or release that is not yet sent.
	lockDirty
	// lockUpdating marks one that is sent and not yet confirmed.
	lockUpdating
	lockReleasing
	lockConfirm // the client waits for the confirmation
	lockNotify
	lockReadsValue
	lockReclaimable
	lockHasValue     // a copy of the value block is attached
	lockChangedValue // the master must store that copy, or invalidate the value block if there is none

	lockUnsettled = lockDirty | lockUpdating
)

func (l *lockRecord) has(flags lockFlags) bool { return l.flags&flags != 0 }
func (l *lockRecord) getFile() uint16          { return l.packed >> 5 }
func (l *lockRecord) getKind() resource.Kind   { return resource.Kind(l.packed >> 3 & 3) }
func (l *lockRecord) getMode() resource.Mode   { return resource.Mode(l.packed & 7) }
func (l *lockRecord) setMode(mode resource.Mode) {
	l.packed = l.packed&^7 | uint16(mode)
}

type requestState uint8

const (
	requestUnsent   requestState = iota
	requestInFlight              // an acquisition is sent and not answered
	requestQueued                // the lock at position waits at the master
	// The next two states are not on the group's list.
	requestDeferred // a conversion waits for its lock's update to be confirmed
	requestFailing  // the failure is reported once the master has undone the request
)

// requestRecord is a client's unanswered lock or conversion request.
type requestRecord struct {
	_     arena.Tag
	state requestState
	flags requestFlags
	// position is the index of the first lock that is not granted. It holds the wire.Status of a failing request.
	position uint8
	detail   arena.Cell
	links    arena.Links
	// ticket is zero until the lock at position has one. It holds the retry hint of a failing request.
	ticket arena.Uint64
	// modes holds the modes asked of the master. For a conversion, modes[1] is the client's mode.
	modes [resource.KindCount]resource.Mode
	path  wire.Path
}

type requestFlags uint8

const (
	requestTry requestFlags = 1 << iota
	requestReportsQueued
	requestIsConversion
	requestWasSent  // some master may have the locks from position on
	requestInLookup // the unanswered lookup carries the request
	requestReported // the client has its answer
)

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

type masterState uint8

const (
	masterActive     masterState = iota
	masterFrozen                 // the source of a migration, after the transfer
	masterIncoming               // the target of a migration, until the transfer ends
	masterCommitting             // the target, until the directory answers
	masterRebuilding             // the target of an assignment, until all holders have sent their records
	masterGathering              // the directory's copy of an orphan, from the records in a survey's reports
)

// masterRecord is the master's part of a group. Its cell is the group for the lock table.
type masterRecord struct {
	_            arena.Tag
	state        masterState
	isPinned     bool
	requestCount uint8 // recent requests, counted until the group has a usage record
	generation   arena.Uint64
	group        arena.Cell
	cellCount    uint32 // cells in the lock table
	usage        arena.Cell
	usedAt       placement.ShortTick
	cohort       placement.Cohort // zero until the first request
}

type usageRecord struct {
	_ arena.Tag
	placement.Usage
}

type entryState uint8

const (
	entryMastered entryState = iota
	entryOrphaned            // the holders are not yet known
	entryReady               // waiting for room in the placement window
	entryAssigned            // master rebuilds the group
	entryStateCount
)

// entryRecord is the directory's part of a group. The fields from holders on
// are used only while the group is being recovered.
type entryRecord struct {
	_            arena.Tag
	state        entryState
	master       view.MemberID
	generation   arena.Uint64
	holders      arena.Cell
	cellCount    uint32
	keyLength    uint16
	attemptCount uint8
	flags        entryFlags
}

type entryFlags uint8

const (
	entryUnmastered      entryFlags = 1 << iota // the last placement found no memory
	entryIncomplete                             // a holder could not be recorded
	entryNeedsCollection                        // the directory has not gathered the records of every holder
	entrySurveyed                               // the survey lists the holders, so an empty list means that there is none
)

// holdersRecord is one cell of the list of nodes that have records in an orphaned group.
type holdersRecord struct {
	_       arena.Tag
	count   uint8
	next    arena.Cell
	members [10]view.MemberID
}

const (
	groupBindingList   = arena.List(unsafe.Offsetof(bindingRecord{}.groupLinks))
	sessionBindingList = arena.List(unsafe.Offsetof(bindingRecord{}.sessionLinks))
	lockList           = arena.List(unsafe.Offsetof(lockRecord{}.links))
	requestList        = arena.List(unsafe.Offsetof(requestRecord{}.links))

	// This constant overflows, and compilation fails, if a record exceeds a cell.
	_ = arena.CellSize - max(unsafe.Sizeof(groupRecord{}), unsafe.Sizeof(requesterRecord{}),
		unsafe.Sizeof(bindingRecord{}), unsafe.Sizeof(ownerRecord{}), unsafe.Sizeof(lockRecord{}),
		unsafe.Sizeof(requestRecord{}), unsafe.Sizeof(requestDetail{}), unsafe.Sizeof(masterRecord{}),
		unsafe.Sizeof(usageRecord{}), unsafe.Sizeof(entryRecord{}), unsafe.Sizeof(holdersRecord{}))
)

func (e *Engine) getGroup(cell arena.Cell) *groupRecord {
	return arena.Get[groupRecord](e.cells, cell, tagGroup)
}

// getRequester returns the requester's part of the group in groupCell.
func (e *Engine) getRequester(groupCell arena.Cell) *requesterRecord {
	return arena.Get[requesterRecord](e.cells, e.getGroup(groupCell).requester, tagRequester)
}

func (e *Engine) getBinding(cell arena.Cell) *bindingRecord {
	return arena.Get[bindingRecord](e.cells, cell, tagBinding)
}

func (e *Engine) getLock(cell arena.Cell) *lockRecord {
	return arena.Get[lockRecord](e.cells, cell, tagLock)
}

func (e *Engine) getRequest(cell arena.Cell) *requestRecord {
	return arena.Get[requestRecord](e.cells, cell, tagRequest)
}

func (e *Engine) getDetail(cell arena.Cell) *requestDetail {
	return arena.Get[requestDetail](e.cells, cell, tagRequestDetail)
}

func (e *Engine) getMaster(cell arena.Cell) *masterRecord {
	return arena.Get[masterRecord](e.cells, cell, tagMaster)
}

func (e *Engine) getUsage(cell arena.Cell) *placement.Usage {
	return &arena.Get[usageRecord](e.cells, cell, tagUsage).Usage
}

// getEntry returns the directory's part of the group in groupCell.
func (e *Engine) getEntry(groupCell arena.Cell) *entryRecord {
	return arena.Get[entryRecord](e.cells, e.getGroup(groupCell).entry, tagEntry)
}

func (e *Engine) getHolders(cell arena.Cell) *holdersRecord {
	return arena.Get[holdersRecord](e.cells, cell, tagHolders)
}
