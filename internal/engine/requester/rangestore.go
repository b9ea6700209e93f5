package requester

import (
	"unsafe"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// rangeCells is the number of cells that a range adds to a lock.
const rangeCells = 2

// A range is stored as two attachments of its lock, with these keys.
const (
	rangeBoundsKey = iota
	rangeOwnerKey
)

type boundsRecord struct {
	arena.AttachmentHeader
	start, last arena.Uint64
}

type rangeOwnerRecord struct {
	arena.AttachmentHeader
	owner   uint32
	session uint16
}

const _ = arena.CellSize - max(unsafe.Sizeof(boundsRecord{}), unsafe.Sizeof(rangeOwnerRecord{}))

// rangeStore attaches ranges to lock records, so that other locks pay nothing for them.
type rangeStore struct {
	Cells       *arena.Arena
	Attachments arena.Attachments
	Tag         arena.Tag
}

// Store attaches a range to a lock.
func (s *rangeStore) Store(lock arena.Cell, stored *resource.Range) {
	bounds := arena.Get[boundsRecord](s.Cells, s.Attachments.Attach(lock, s.Tag, rangeBoundsKey), s.Tag)
	bounds.start.Store(stored.Start)
	bounds.last.Store(stored.Last)
	owner := arena.Get[rangeOwnerRecord](s.Cells, s.Attachments.Attach(lock, s.Tag, rangeOwnerKey), s.Tag)
	owner.owner, owner.session = stored.Owner, stored.Session
}

// Load returns the range of a lock that has one.
func (s *rangeStore) Load(lock arena.Cell) resource.Range {
	bounds := arena.Get[boundsRecord](s.Cells, s.Attachments.Find(lock, s.Tag, rangeBoundsKey), s.Tag)
	owner := arena.Get[rangeOwnerRecord](s.Cells, s.Attachments.Find(lock, s.Tag, rangeOwnerKey), s.Tag)
	return resource.Range{
		Start: bounds.start.Load(), Last: bounds.last.Load(), Owner: owner.owner, Session: owner.session,
	}
}

// Delete frees the range of a lock that has one.
func (s *rangeStore) Delete(lock arena.Cell) {
	s.Attachments.Detach(s.Attachments.Find(lock, s.Tag, rangeBoundsKey))
	s.Attachments.Detach(s.Attachments.Find(lock, s.Tag, rangeOwnerKey))
}
