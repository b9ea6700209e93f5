// Package intent holds the rules by which a group is rebuilt and served without its silent users.
//
// A master keeps a claim at the directory: for each peer.Intent, the slots outside which the users that it covers have no such
// lock and no such request. The master decides a request outside the claim only once the directory has confirmed a wider one. The
// next master can therefore omit a demoted user whom an intent bounds, and grant what that user cannot conflict with.
package intent

import (
	"github.com/zeebo/xxh3"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// Set is a set of intents.
type Set uint8

// The intents that cover a member.
const (
	OfOutsider Set = 1 << peer.AnyWrites
	OfDomain   Set = 1<<peer.IntentCount - 1
)

// Has reports whether s has the given intent.
func (s Set) Has(intent peer.Intent) bool { return s>>intent&1 != 0 }

// ReadOnly is the claim of a group in which no user writes. It must not be modified.
var ReadOnly = func() *peer.Intents {
	claim := peer.AllIntents()
	claim.Slots[peer.AnyWrites] = peer.Slots{}
	return &claim
}()

// HashRack returns the value of peer.Intents.Rack for the rack of member, or zero if it has none.
// Racks with equal hashes form one domain.
func HashRack(member *view.Member) uint32 {
	if member.Rack == "" {
		return 0
	}
	return max(uint32(xxh3.HashStringSeed(member.Rack, xxh3.HashString(member.Site))), 1)
}

// FindIntents returns the intents of claim that cover a user.
func FindIntents(claim *peer.Intents, members *view.View, user view.MemberID) Set {
	if user == claim.Master {
		return OfDomain
	}
	if claim.Rack != 0 {
		if member := members.FindMember(user); member != nil && HashRack(member) == claim.Rack {
			return OfDomain
		}
	}
	return OfOutsider
}

// IsBounded reports whether one of the given intents of claim lacks a slot.
func IsBounded(claim *peer.Intents, intents Set) bool {
	for intent := range peer.IntentCount {
		if intents.Has(intent) && claim.Slots[intent] != peer.AllSlots() {
			return true
		}
	}
	return false
}

// CanOmit reports whether a rebuild with claim, which may be nil, can be served without a user. One that is not demoted
// may still grant delegated locks, with numbers below those of the new master.
func CanOmit(claim *peer.Intents, members *view.View, user view.MemberID) bool {
	if claim == nil {
		return false
	}
	member := members.FindMember(user)
	return member != nil && member.IsDemoted() && member.Successor == 0 && IsBounded(claim, FindIntents(claim, members, user))
}

// Bound limits what the users that a copy lacks may hold and await. The zero value is that of no user.
type Bound struct {
	// They have no lock outside used, and outside written none above PR and no waiter.
	used, written peer.Slots
}

// NewFullBound returns the bound of a user that may have anything.
func NewFullBound() Bound { return Bound{peer.AllSlots(), peer.AllSlots()} }

// AddUser widens b by a user whom the given intents of claim cover.
func (b *Bound) AddUser(claim *peer.Intents, intents Set) {
	used, written := peer.AllSlots(), claim.Slots[peer.AnyWrites]
	if intents == OfDomain {
		used = claim.Slots[peer.DomainLocks]
		written.Intersect(&used)
		written.Intersect(&claim.Slots[peer.DomainWrites])
	}
	b.used.Unite(&used)
	b.written.Unite(&written)
}

// MayConflict reports whether the users may hold or await a lock on a resource that conflicts with mode.
func (b *Bound) MayConflict(fileIndex uint16, kind resource.Kind, mode resource.Mode) bool {
	if resource.PR.Covers(mode) {
		return b.written.Contains(fileIndex, kind)
	}
	return b.used.Contains(fileIndex, kind)
}

// MayHaveSeal reports whether one of the users may hold the group's seal lock.
func (b *Bound) MayHaveSeal() bool { return b.written.Contains(resource.SealFileIndex, resource.Meta) }
