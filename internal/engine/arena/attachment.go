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

// NewAttachments returns an empty set with at most one bucket for each cellsPerBucket cells.
func NewAttachments(a *Arena, cellsPerBucket int) (Attachments, error) {
	index, err := NewIndex(a, 16, cellsPerBucket, func(cell Cell) uint32 {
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

// BlobSize is the size of a Blob, which takes BlobCells cells.
const (
	BlobSize  = 64
	BlobCells = 3
)

// Blob is a fixed amount of attached data.
type Blob = [BlobSize]byte

// blobRecord holds a Blob in its header's Data, in head and in two chains of one cell.
type blobRecord struct {
	AttachmentHeader
	head  [8]byte
	tails [2]Cell
}

const blobHeadLength = BlobSize - 2*chainDataSize

// StoreBlob attaches a copy of blob under (parent, tag, key), which must be unused.
func (s Attachments) StoreBlob(parent Cell, tag Tag, key uint8, blob *Blob) {
	record := Get[blobRecord](s.index.arena, s.Attach(parent, tag, key), tag)
	copy(record.head[:], blob[copy(record.Data[:], blob[:]):])
	for index := range record.tails {
		record.tails[index] = s.index.arena.StoreChain(blob[blobHeadLength+index*chainDataSize:][:chainDataSize])
	}
}

// LoadBlob copies the data stored under (parent, tag, key) into blob.
func (s Attachments) LoadBlob(blob *Blob, parent Cell, tag Tag, key uint8) {
	record := Get[blobRecord](s.index.arena, s.Find(parent, tag, key), tag)
	buffer := append(append(blob[:0], record.Data[:]...), record.head[:]...)
	for _, tail := range record.tails {
		buffer = s.index.arena.AppendChain(buffer, tail, chainDataSize)
	}
}

// DeleteBlob frees the data stored under (parent, tag, key).
func (s Attachments) DeleteBlob(parent Cell, tag Tag, key uint8) {
	cell := s.Find(parent, tag, key)
	for _, tail := range Get[blobRecord](s.index.arena, cell, tag).tails {
		s.index.arena.Free(tail)
	}
	s.Detach(cell)
}
