package daemon

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A daemon saves its seals for its successor, since all nodes that have one may exit together. The file may lack a seal,
// but must never count as current with one that the daemon has released: the fragment may have another seal by then.

type sealSaveState struct {
	incarnation uint64
	// stamp is zero until the first save after the release of a seal.
	stamp uint64
	// sealCount is the number of seals that the engine had at the last save with stamp.
	sealCount int
	// epoch is that of the view at the last save.
	epoch     uint32
	isWriting atomic.Bool
}

// restoreSeals gives a new engine the seals of its predecessor.
func (d *Daemon) restoreSeals(self view.MemberID) {
	d.sealSave.incarnation = d.view.FindMember(self).Incarnation
	saved := d.registry.TakeSavedSeals()
	if predecessor := d.view.FindPredecessor(self); predecessor != nil && predecessor.Incarnation == saved.Incarnation {
		d.engine.RestoreSeals(saved.Filters, engine.ReplayedMembers{Servers: saved.ReplayedMembers, WorkerVersion: saved.WorkerVersion})
	}
}

// invalidateSavedSeals precedes the release of a seal lock.
func (d *Daemon) invalidateSavedSeals() {
	d.sealSave.stamp, d.sealSave.sealCount = 0, 0
	d.registry.GetSealFlag().Clear()
}

// saveNewSeals writes the file for the case of a crash, if it is outdated or lacks a seal.
func (d *Daemon) saveNewSeals() {
	state := &d.sealSave
	if count := d.engine.CountSeals(); (count != state.sealCount || count > 0 && state.epoch != d.view.Epoch) && !state.isWriting.Load() {
		if state.sealCount = count; state.stamp == 0 {
			state.stamp = rand.Uint64() | 1
			d.registry.GetSealFlag().SetStamp(state.stamp)
		}
		d.startSealSave(state.stamp)
	}
}

// startSealSave prefers the fragments of lowest depth, which have the most descendants.
func (d *Daemon) startSealSave(stamp uint64) {
	saved := registry.SavedSeals{Incarnation: d.sealSave.incarnation, Stamp: stamp, Filters: d.engine.ListSeals()}
	replayed := d.engine.ListReplayedMembers()
	saved.ReplayedMembers, saved.WorkerVersion, d.sealSave.epoch = replayed.Servers, replayed.WorkerVersion, d.view.Epoch
	compareDepths := func(a, b string) int { return resource.GetDepth([]byte(a)) - resource.GetDepth([]byte(b)) }
	remainingBytes := d.computeSaveLimit()
	for _, key := range slices.SortedFunc(maps.Keys(saved.Filters), compareDepths) {
		if remainingBytes -= len(key) + len(saved.Filters[key]); remainingBytes < 0 {
			delete(saved.Filters, key)
		}
	}
	d.sealSave.isWriting.Store(true)
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error {
			if err := registry.SaveSeals(d.config.Socket.Path, saved); err != nil {
				d.logger.Warn("cannot save the seals of large directories for a restart", "error", err)
			}
			d.sealSave.isWriting.Store(false)
			return nil
		})
	})
}
