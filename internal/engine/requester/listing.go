package requester

import (
	"bytes"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A listing reads the lock records in memory order. Its position is a number, so it needs no
// state here, and no deletion has to move it. A lock that exists throughout is visited exactly once.

// workPerListedLock is the cost of building and keeping one entry, apart from its record accesses.
const workPerListedLock = 64

// LockCollector receives the locks that match a filter. Its methods must not call the engine.
type LockCollector interface {
	// GetWaitTime returns the age of an unanswered request, which the requester does not record.
	GetWaitTime(session SessionID, requestID uint32) time.Duration
	// IsVisible reports whether the caller may read the names of the locks of session.
	IsVisible(session SessionID) bool
	// CountLock counts a match, and reports whether AddLock is to be called for it.
	CountLock(isWaiting bool, age time.Duration) bool
	AddLock(*wire.ListedLock)
}

// listingStep is one call of ListLocks.
type listingStep struct {
	*Inspector
	filter    *wire.LockFilter
	collector LockCollector
	// isGroupSelected is the filter's result for lastGroup.
	lastGroup       arena.Cell
	isGroupSelected bool
	// listsConcealed says that the locks of an invisible session are listed too, with concealed names.
	listsConcealed bool
	name           []byte
}

// ListLocks passes the locks of the node's clients to collector while the work budget lasts, and changes nothing.
// The first cursor is zero. It returns the next, or zero after the last lock.
func (i *Inspector) ListLocks(cursor int, filter *wire.LockFilter, collector LockCollector) int {
	if i.requester.Counters.ClientLocks == 0 || filter.IsWaitingOnly && i.requester.CountRequests() == 0 {
		return 0
	}
	step := listingStep{Inspector: i, filter: filter, collector: collector, listsConcealed: filter.SelectsFamilies()}
	return i.Cells.Scan(cursor, store.TagLock, step.visitLock)
}

func (s *listingStep) visitLock(cell arena.Cell) {
	lock, filter := s.getLock(cell), s.filter
	isListed := lock.has(lockHasRequest) || lock.isHeld() && !filter.IsWaitingOnly
	if !isListed || filter.Kind != nil && *filter.Kind != lock.getKind() {
		return
	}
	binding := s.getLockBinding(lock)
	client := s.sessions.byID[binding.session]
	if !client.isOpen || filter.PID != 0 && filter.PID != client.pid || !s.selectsGroup(binding.group) ||
		!s.listsConcealed && !s.collector.IsVisible(binding.session) || filter.PartCount != 0 && !s.isInPart(lock) {
		return
	}
	if lock.getMode().IsValid() && !filter.IsWaitingOnly {
		age := time.Duration(s.getAgeSeconds(lock)) * time.Second
		if s.collector.CountLock(false, age) {
			sequence := lock.sequence.Load()
			s.addEntry(cell, &wire.ListedLock{Mode: lock.getMode(), Sequence: sequence, Age: age, WasReplayed: s.IsBeforeStart(sequence)})
		}
	}
	if lock.has(lockHasRequest) {
		s.visitRequest(cell, s.getRequest(lock.parent), binding.session)
	}
}

// visitRequest lists a lock as a waiter, unless it is among the request's granted kinds.
func (s *listingStep) visitRequest(cell arena.Cell, request *requestRecord, id SessionID) {
	detail := s.getDetail(request.detail)
	index, age := slices.Index(detail.locks[:], cell), s.collector.GetWaitTime(id, detail.id)
	if index < int(request.grantedCount) || !s.collector.CountLock(true, age) {
		return
	}
	entry := s.describeWaiter(cell, request, index)
	entry.Age = age
	s.addEntry(cell, entry)
}

func (s *listingStep) isInPart(lock *lockRecord) bool {
	group := s.Groups.Get(s.getLockBinding(lock).group)
	s.name = resource.AppendName(s.name[:0], s.Groups.LoadKey(group), s.getFile(group, lock), s.View.GroupDigits)
	s.Cells.AddWork(workPerListedLock / 4)
	return s.filter.IsInPart(s.name)
}

// selectsGroup needs no file, because a group's key has the whole directory of its names.
func (s *listingStep) selectsGroup(groupCell arena.Cell) bool {
	filter := s.filter
	if len(filter.Lockspace) == 0 && len(filter.Directories) == 0 {
		return true
	}
	if groupCell != s.lastGroup {
		lockspace, stem := splitKey(s.Groups.LoadKey(s.Groups.Get(groupCell)))
		isAncestor := func(directory []byte) bool { return bytes.HasPrefix(stem, directory) }
		s.lastGroup = groupCell
		s.isGroupSelected = (len(filter.Lockspace) == 0 || bytes.Equal(filter.Lockspace, lockspace)) &&
			(len(filter.Directories) == 0 || slices.ContainsFunc(filter.Directories, isAncestor))
	}
	return s.isGroupSelected
}

var defaultLockspace = []byte(resource.DefaultLockspace)

// splitKey is resource.SplitGroupKey with the default lockspace spelled out.
func splitKey(key []byte) (lockspace, stem []byte) {
	lockspace, stem = resource.SplitGroupKey(key)
	if len(lockspace) == 0 {
		return defaultLockspace, stem
	}
	return lockspace, stem
}

func (s *listingStep) addEntry(cell arena.Cell, entry *wire.ListedLock) {
	if s.completeEntry(cell, entry); !s.collector.IsVisible(s.getLockBinding(s.getLock(cell)).session) {
		s.filter.Conceal(entry)
	}
	s.Cells.AddWork(workPerListedLock)
	s.collector.AddLock(entry)
}

// completeEntry adds the resource and the process of a lock to entry.
func (i *Inspector) completeEntry(cell arena.Cell, entry *wire.ListedLock) {
	lock := i.getLock(cell)
	binding := i.getLockBinding(lock)
	group, client := i.Groups.Get(binding.group), i.sessions.byID[binding.session]
	key := i.Groups.LoadKey(group)
	lockspace, _ := splitKey(key)
	entry.Lockspace = bytes.Clone(lockspace)
	entry.Name = resource.AppendName(nil, key, i.getFile(group, lock), i.View.GroupDigits)
	entry.Kind, entry.Range = lock.getKind(), i.loadRange(cell, lock)
	entry.PID, entry.Command, entry.Holder = client.pid, client.command, i.describeHolder(cell)
}
