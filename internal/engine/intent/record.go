package intent

import (
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// maxWideningCounts gives the number of requests for which an intent is widened by their slots. The next one claims
// everything. DomainWrites is narrowed often, so a busy writer waits at most twice. The others must learn a rack's files.
var maxWideningCounts = [peer.IntentCount]uint8{peer.DomainWrites: 1, peer.DomainLocks: 48, peer.AnyWrites: 16}

// Demand is what one request needs of a claim.
type Demand struct {
	// Intents are those that cover the requester.
	Intents Set
	// NeedsEverything is set if the group may have been taken over, so that no slot's state can be relied on.
	NeedsEverything bool
	// IsDelegation is set for the request of a delegate, which may then read any resource.
	IsDelegation bool
	FileIndex    uint16
	// Locks and Writes have a bit for each kind that is asked for, and for each that is written or may wait.
	Locks, Writes uint8
}

// addTo adds the slots that the demand needs of an intent.
func (d *Demand) addTo(slots *peer.Slots, intent peer.Intent) {
	kinds := d.Writes
	if intent == peer.DomainLocks {
		kinds = d.Locks
	}
	if d.NeedsEverything || d.IsDelegation && intent == peer.DomainLocks {
		*slots = peer.AllSlots()
	}
	for kind := range resource.Kind(resource.KindCount) {
		if kinds>>kind&1 != 0 {
			slots.Add(d.FileIndex, kind)
		}
	}
}

// Record is a master's state of one claim.
type Record struct {
	// The directory has at least Confirmed, and will have Requested once it answers.
	Confirmed, Requested peer.Intents
	wideningCounts       [peer.IntentCount]uint8
}

// NewRecord returns the record of a claim that the directory has. It is widened by slots for at most two requests, since
// no traffic has shown that a narrow one pays.
func NewRecord(claim peer.Intents) Record {
	record := Record{Confirmed: claim, Requested: claim}
	for intent, count := range maxWideningCounts {
		record.wideningCounts[intent] = count - min(count, 2)
	}
	return record
}

// BoundsOnlyWrites reports whether ReadOnly is at least as narrow as the confirmed claim in each intent.
func (r *Record) BoundsOnlyWrites() bool { return !IsBounded(&r.Confirmed, OfDomain&^OfOutsider) }

// Covers reports whether the confirmed claim lets the master decide a request.
func (r *Record) Covers(demand *Demand) bool {
	for intent := range peer.IntentCount {
		if needed := r.Confirmed.Slots[intent]; demand.Intents.Has(intent) {
			if demand.addTo(&needed, intent); needed != r.Confirmed.Slots[intent] {
				return false
			}
		}
	}
	return true
}

// Widen makes the requested claim cover demand, and reports whether that has changed it. Without mayAddSlots, each
// intent that lacks a slot claims everything.
func (r *Record) Widen(demand *Demand, mayAddSlots bool) (hasChanged bool) {
	for intent := range peer.IntentCount {
		needed := r.Requested.Slots[intent]
		if demand.addTo(&needed, intent); !demand.Intents.Has(intent) || needed == r.Requested.Slots[intent] {
			continue
		}
		if mayAddSlots && r.wideningCounts[intent] < maxWideningCounts[intent] {
			r.wideningCounts[intent]++
		} else {
			needed = peer.AllSlots()
		}
		r.Requested.Slots[intent], hasChanged = needed, true
	}
	return hasChanged
}

// Narrow removes the slots that needed lacks from an intent, at once, and reports whether there was one.
// No wider claim may be unanswered.
func (r *Record) Narrow(intent peer.Intent, needed *peer.Slots) bool {
	if !r.Confirmed.Slots[intent].Intersect(needed) {
		return false
	}
	r.Requested.Slots[intent], r.wideningCounts[intent] = r.Confirmed.Slots[intent], 0
	return true
}
