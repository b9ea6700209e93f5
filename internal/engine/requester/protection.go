package requester

import (
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// A takeover would lose a value block, so the directory and the master must know of one before it is stored. A request
// that reads the value block tells them. Any other writer's downgrade or release waits until a lookup with
// protectionToken has done so. Meanwhile a rebuild collects the lock as a writer's, and its group sends no request.

const (
	// protectionToken matches no lookup of a location.
	protectionToken = peer.ProtectionToken
	// protectionCost is the memory that a waiting lock is charged.
	protectionCost = 96
	// protectedCacheLength is the number of generations that can be known to need no lookup.
	protectedCacheLength = 256
)

// protection is the wait of one group.
type protection struct {
	// generation is that of the last lookup, or zero if another is due.
	generation uint64
	hasEnded   bool
	lockCount  int
	// isBackingOff is set from the directory's Retry until a timer of backoffLevel has expired.
	isBackingOff bool
	backoffLevel uint8
}

// Protector is the part of the requester that makes stores wait for their lookups.
type Protector struct {
	*recordTable
	flusher  groupFlusher
	backoffs *Backoffs

	byGroup   map[arena.Cell]*protection
	byLock    map[*lockRecord]*protection
	protected [protectedCacheLength]peer.Reference
}

func newProtector(records *recordTable, flusher groupFlusher, backoffs *Backoffs) Protector {
	return Protector{
		recordTable: records, flusher: flusher, backoffs: backoffs,
		byGroup: make(map[arena.Cell]*protection), byLock: make(map[*lockRecord]*protection),
	}
}

// requireProtection takes a lock that has stored a value block without having read it.
func (p *Protector) requireProtection(lock *lockRecord) {
	groupCell := p.getLockBinding(lock).group
	reference := getReference(p.Groups.Get(groupCell), p.getLocation(groupCell))
	if !p.AllowsDemotion || p.protected[reference.Hash%protectedCacheLength] == reference {
		return
	}
	if p.byGroup[groupCell] == nil {
		p.byGroup[groupCell] = new(protection)
	}
	p.byLock[lock] = p.byGroup[groupCell]
	p.byLock[lock].lockCount++
	*p.Memory.HeapBytes += protectionCost
}

// dropProtection precedes the deletion of a lock's copy of the value block.
func (p *Protector) dropProtection(lock *lockRecord) {
	if p.byLock[lock] != nil {
		p.byLock[lock].lockCount--
		delete(p.byLock, lock)
		*p.Memory.HeapBytes -= protectionCost
	}
}

func (p *Protector) awaitsProtection(lock *lockRecord) bool {
	return lock.has(lockHasValue) && p.byLock[lock] != nil && !p.byLock[lock].hasEnded
}

// requestProtection reports whether a group with a known master must wait, and sends the lookup if that is due.
func (p *Protector) requestProtection(groupCell arena.Cell, location *locationRecord) bool {
	current, hash := p.byGroup[groupCell], p.Groups.Get(groupCell).Hash
	if current == nil || current.lockCount == 0 {
		p.endProtection(groupCell)
		return false
	}
	if directory := p.GetDirectory(hash); current.generation != location.generation.Load() && !p.flusher.blockWithoutCredit(groupCell, directory, network.Urgent) {
		current.generation = location.generation.Load()
		network.SendAs(p.Network, directory, network.Urgent, network.Immediate, peer.Lookup{
			LookupID: peer.LookupID{Hash: hash, Token: protectionToken, Requester: p.Self},
			Key:      p.Groups.LoadKey(p.Groups.Get(groupCell)), Epoch: p.View.Epoch,
			Acquisition: peer.Acquisition{Options: peer.OptionValue},
		})
	}
	return true
}

// acceptProtection applies the answer to a lookup with protectionToken.
func (p *Protector) acceptProtection(message *peer.Located) {
	groupCell, _ := p.findLocation(message.Reference)
	current := p.byGroup[groupCell]
	if current == nil {
		return
	}
	if current.generation = 0; message.HasAcquisition {
		p.protected[message.Hash%protectedCacheLength] = message.Reference
		p.endProtection(groupCell)
	}
	p.flusher.flushGroup(groupCell)
}

// retryProtection applies a Retry with protectionToken. No release may wait for a directory's memory.
func (p *Protector) retryProtection(message *peer.Retry) {
	groupCell := p.Groups.GetFirst(message.Hash)
	for groupCell != 0 && (p.Groups.Get(groupCell).Hash != message.Hash || p.byGroup[groupCell] == nil) {
		groupCell = p.Groups.GetNext(groupCell)
	}
	switch current := p.byGroup[groupCell]; {
	case current == nil:
	case message.Reason == peer.RetryNoMemory:
		p.endProtection(groupCell)
		p.flusher.flushGroup(groupCell)
	case !current.isBackingOff:
		p.backoffs.startBackoff(groupCell, current.backoffLevel)
		current.isBackingOff = true
	}
}

func (p *Protector) endProtectionBackoff(groupCell arena.Cell) {
	if current := p.byGroup[groupCell]; current != nil && current.isBackingOff {
		current.generation, current.isBackingOff, current.backoffLevel = 0, false, min(current.backoffLevel+1, maxBackoffLevel)
		p.flusher.flushGroup(groupCell)
	}
}

func (p *Protector) endProtection(groupCell arena.Cell) {
	if current := p.byGroup[groupCell]; current != nil {
		current.hasEnded = true
		delete(p.byGroup, groupCell)
	}
}

// RepeatProtections has the lookups sent again, since a directory may have ignored them.
func (p *Protector) RepeatProtections() {
	if len(p.byGroup) == 0 {
		return // without an allocation
	}
	for _, groupCell := range slices.Sorted(maps.Keys(p.byGroup)) {
		if p.byGroup[groupCell].generation = 0; !p.getLocation(groupCell).has(isBlocked) {
			p.flusher.blockGroup(groupCell, 0, network.Urgent)
		}
	}
}
