package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// formerMember is a lock that has left its carrier by a registration. A dump may have listed the carrier before that.
type formerMember struct {
	carrier, lock, binding arena.Cell
	index                  uint8
}

// formerMemberLog holds the latest of them.
type formerMemberLog struct {
	entries   [256]formerMember
	nextIndex uint8
}

func (c *combiner) recordFormerMember(carrier, cell arena.Cell, lock *lockRecord) {
	log := &c.formerMembers
	log.entries[log.nextIndex] = formerMember{carrier, cell, c.requester.getBindingCell(lock), c.rings.getJoinCount(cell)}
	log.nextIndex++
}

// findDescribedLock returns the lock in cell, which may be any number, if it is on the resource of message, or nil.
func (i *Inspector) findDescribedLock(cell arena.Cell, message *peer.Describe) *lockRecord {
	lock := i.findLock(uint32(cell))
	if lock == nil || lock.has(lockReleasing) || i.Groups.Get(i.getLockBinding(lock).group).Hash != message.Hash ||
		lock.getFileIndex() != message.FileIndex || lock.getKind() != message.Kind {
		return nil
	}
	return lock
}

// DescribeLock returns what only this node knows of the lock that a dump lists.
func (i *Inspector) DescribeLock(message *peer.Describe) peer.LockDetails {
	cell, details := arena.Cell(message.LockID), peer.LockDetails{State: peer.LockGone}
	switch lock := i.findDescribedLock(cell, message); {
	case lock == nil:
	case !lock.isCarrier(i.getLockBinding(lock)):
		return i.describeClientLock(cell)
	default:
		for member := range i.requester.combiner.rings.eachMember(cell) {
			if i.requester.combiner.rings.getJoinCount(member) == message.MemberIndex {
				details = i.describeClientLock(member)
			}
		}
		details.MemberCount = i.requester.combiner.rings.getJoinCount(cell)
	}
	for _, former := range &i.requester.combiner.formerMembers.entries {
		if former.carrier != cell || details.State != peer.LockGone {
			continue
		}
		if lock := i.findDescribedLock(former.lock, message); lock != nil && lock.isHeld() && i.getBindingCell(lock) == former.binding {
			if details.MemberCount = max(details.MemberCount, former.index+1); former.index == message.MemberIndex {
				details.PID = uint32(former.lock) // see GetRegisteredID
			}
		}
	}
	return details
}

func (i *Inspector) describeClientLock(cell arena.Cell) peer.LockDetails {
	lock, holder := i.getLock(cell), i.describeHolder(cell)
	client := i.sessions.byID[i.getLockBinding(lock).session]
	details := peer.LockDetails{State: peer.LockWaiting, PID: uint32(client.pid)}
	details.Command = []byte(client.command[:min(len(client.command), peer.MaxCommandLength)])
	details.User, details.Labels = []byte(holder.User), []byte(holder.Labels)
	if lock.getMode().IsValid() {
		details.State, details.Sequence = peer.LockGranted, lock.sequence.Load()
		details.AgeSeconds, details.WasReplayed = i.getAgeSeconds(lock), i.IsBeforeStart(details.Sequence)
	}
	return details
}
