package arena

// AttachmentHeader starts a record that is found by another cell and a key
// instead of by a pointer. Records that are rarely present are attached, so
// that their parents need no field for them.
type AttachmentHeader struct {
	Tag    Tag
	Key    uint8
	Data   [2]uint8 // free for the record's own use
	_      Cell     // index link
	Parent Cell
}

// Attachments indexes records that start with an AttachmentHeader.
type Attachments struct{ index *Index }

// NewAttachments returns an empty set with at most maxBuckets buckets.
func NewAttachments(a *Arena, maxBuckets int) (Attachments, error) {
	index, err := NewIndex(a, 16, maxBuckets, func(cell Cell) uint32 {
		header := (*AttachmentHeader)(a.getAddress(cell))
		return HashPair(uint32(header.Parent), uint32(header.Key))
	})
	return Attachments{index}, err
}

// Close unmaps the index.
func (s Attachments) Close() { s.index.Close() }

// Attach allocates a record with the given tag under (parent, key).
func (s Attachments) Attach(parent Cell, tag Tag, key uint8) Cell {
	cell := s.index.arena.Allocate(tag)
	header := Get[AttachmentHeader](s.index.arena, cell, tag)
	header.Parent, header.Key = parent, key
	s.index.Insert(HashPair(uint32(parent), uint32(key)), cell)
	return cell
}

// Find returns the record with the given tag under (parent, key), or zero.
func (s Attachments) Find(parent Cell, tag Tag, key uint8) Cell {
	cell := s.index.GetFirst(HashPair(uint32(parent), uint32(key)))
	for ; cell != 0; cell = s.index.GetNext(cell) {
		header := (*AttachmentHeader)(s.index.arena.getAddress(cell))
		if header.Parent == parent && header.Tag == tag && header.Key == key {
			break
		}
	}
	return cell
}

// Detach removes and frees an attached record.
func (s Attachments) Detach(cell Cell) {
	s.index.Remove(s.index.computeHash(cell), cell)
	s.index.arena.Free(cell)
}

type bytesRecord struct {
	AttachmentHeader
	chain  Cell
	length uint32
}

// CountBytesCells returns the number of cells that StoreBytes needs for length bytes.
func CountBytesCells(length int) int { return 1 + CountChainCells(length) }

// StoreBytes attaches a copy of data under (parent, tag, key), which must be unused.
func (s Attachments) StoreBytes(parent Cell, tag Tag, key uint8, data []byte) {
	record := Get[bytesRecord](s.index.arena, s.Attach(parent, tag, key), tag)
	record.chain, record.length = s.index.arena.StoreChain(data), uint32(len(data))
}

// AppendBytes appends the data stored under (parent, tag, key) to buffer.
func (s Attachments) AppendBytes(buffer []byte, parent Cell, tag Tag, key uint8) []byte {
	record := Get[bytesRecord](s.index.arena, s.Find(parent, tag, key), tag)
	return s.index.arena.AppendChain(buffer, record.chain, int(record.length))
}

// DeleteBytes frees the data stored under (parent, tag, key).
func (s Attachments) DeleteBytes(parent Cell, tag Tag, key uint8) {
	cell := s.Find(parent, tag, key)
	s.index.arena.FreeChain(Get[bytesRecord](s.index.arena, cell, tag).chain)
	s.Detach(cell)
}
