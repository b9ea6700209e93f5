package master

import (
	"math/bits"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/engine/delegation"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// This file chooses the resources that a delegate gets before it asks for them. Each is one that another
// delegate has read or that has a lock, so a new name recalls nobody. See journal/delegation-read-ahead.md.

const (
	// maxReadAheadBytes bounds one peer.Delegation.
	maxReadAheadBytes = 4 << 10
	// A miss examines minNeighborCount files of the lock table, or up to maxNeighborCount if the delegate reads in order.
	minNeighborCount, maxNeighborCount = 40, 256
)

func (d *Delegator) getReadAheadLimit(reader *delegation.Delegate) (limitBytes int) {
	return min(maxReadAheadBytes, d.Network.GetCreditLimit(reader.Member, network.Bulk))
}

// readPopularFilesAhead adds resources that other delegates have asked for to the next peer.Delegation.
func (d *Delegator) readPopularFilesAhead(current *term, reader *delegation.Delegate, missed delegation.File) {
	limitBytes := d.getReadAheadLimit(reader)
	d.Cells.AddWork(current.ReadAhead(reader, missed, func(next *delegation.Resource) bool {
		if len(d.resources) >= limitBytes {
			return false
		}
		var sequences peer.DelegatedSequences
		file, kind := current.GetKey(next).Split()
		sequences[kind] = next.Sequence
		d.resources = d.resources.Append(file, sequences)
		return true
	}))
}

// readLockedFilesAhead adds the files with locks that follow missed to the next peer.Delegation.
// A delegate whose position is the file before missed reads in order, and gets all of them while memory lasts. Any other gets the popular ones.
func (d *Delegator) readLockedFilesAhead(cell arena.Cell, current *term, reader *delegation.Delegate, missed resource.File, kinds uint8) {
	groupCopy, limitBytes := d.copies.GetCopy(cell), d.getReadAheadLimit(reader)
	// A worker is lost too often to hold files on the evidence of one.
	if d.isWrittenOften(groupCopy) || reader.IsWorker && reader.CountResources() <= bits.OnesCount8(kinds) {
		reader.SetPosition(missed)
		return
	}
	minLockCount, remainingCount := delegation.PopularReaderCount, minNeighborCount
	if previous, isFound := d.table.FindPreviousFile(cell, missed); isFound && reader.IsAtPosition(previous) && d.hasSpeculativeMemory() {
		minLockCount = 0
		remainingCount += delegation.ReadAheadFactor * reader.CountResources() / bits.OnesCount8(kinds)
	}
	remainingCount = min(remainingCount, maxNeighborCount)
	reader.SetPosition(missed)
	for file, readableKinds := range d.table.ListNextFiles(cell, missed, d.GetIndexLimit(d.Groups.Get(groupCopy.Group)), minLockCount) {
		if remainingCount--; remainingCount < 0 || len(d.resources) >= limitBytes {
			break
		}
		if minLockCount == 0 {
			reader.SetPosition(file)
		}
		if readableKinds &= kinds; readableKinds != 0 {
			found := d.openResources(groupCopy, current, file, current.FindFile(file), readableKinds)
			d.resources = d.resources.Append(file, current.AddHolder(reader, found, readableKinds))
		}
	}
}
