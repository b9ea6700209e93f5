package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file creates and evicts the requester's records of groups.

// findOrCreateLocation returns the group with the given key or, past each seal that the node holds, the descendant
// with the file. It may append to key.
func (r *Requester) findOrCreateLocation(hash uint32, key []byte, file resource.File) arena.Cell {
	var parent *seal
	for {
		cell := r.Groups.FindOrCreate(hash, key)
		group := r.Groups.Get(cell)
		if group.Location == 0 {
			group.Location = r.Cells.AllocateAdjacent(store.TagLocation)
			r.Memory.RequesterCells += group.CountCells()
			if parent != nil {
				parent.childCount++
			}
			return cell
		}
		if group.Shape != resource.Fragment {
			return cell
		}
		parent = r.findGrantedSeal(cell)
		if parent == nil || parent.filter.Contains(file.Leaf) {
			return cell
		}
		key = resource.AppendChild(key, file.Leaf)
		hash = resource.HashKey(key)
	}
}

func (r *Requester) deleteLocation(groupCell arena.Cell) {
	group := r.Groups.Get(groupCell)
	r.takePass(groupCell)
	r.Protector.endProtection(groupCell)
	if group.Shape == resource.Fragment {
		r.leaveParent(r.Groups.LoadKey(group))
	}
	r.Cells.Free(group.Location)
	group.Location = 0
	r.Memory.RequesterCells -= group.CountCells()
	r.Groups.DeleteIfUnused(groupCell)
}

func (r *Requester) listAsIdle(groupCell arena.Cell) {
	group := r.Groups.Get(groupCell)
	if location := r.getLocationOf(group); !location.has(isListedAsIdle) {
		location.flags |= isListedAsIdle
		r.idle.Add(groupCell, group.CountCells()+r.countKeptSealCells(groupCell, group))
	}
}

// HasExcessIdleState reports whether memory that only saves lookups is about to be freed.
func (r *Requester) HasExcessIdleState() bool { return r.idle.MustShrink() }

// CanEvict reports whether Evict has work.
func (r *Requester) CanEvict() bool { return r.idle.CanEvict() }

// Evict drops cached locations, and the internal locks that only they need, while the work budget lasts.
func (r *Requester) Evict() { r.idle.Evict(r.evictLocation) }

func (r *Requester) evictLocation(groupCell arena.Cell, isForced bool) {
	location := r.findLocationByCell(groupCell)
	if location == nil || !location.has(isListedAsIdle) {
		return
	}
	location.flags &^= isListedAsIdle
	isExpired := isForced || r.GetElapsed(location.usedAt) > node.IdleTimeout
	switch {
	case location.bindings != 0:
		r.Delegate.evictDelegation(groupCell, isExpired)
		r.releaseUnusedSeal(groupCell)
	case !isExpired:
		r.listAsIdle(groupCell)
	default:
		// If the directory does not get this, a recovery only waits for one more node.
		reference := getReference(r.Groups.Get(groupCell), location)
		directory, isListed := r.GetDirectory(reference.Hash), location.has(isVerified)
		if r.deleteLocation(groupCell); !r.hasLocationWithHash(reference.Hash) {
			reference.Generation = peer.AnyGeneration
		}
		if isListed && r.Network.HasCredit(directory, network.Bulk) {
			network.Send(r.Network, directory, peer.Forget{Reference: reference})
		}
	}
}
