package arena

import "encoding/binary"

// A chain's last cell holds up to chainDataSize bytes. The others end with the next cell's index.
const (
	linkSize         = 4
	chainDataSize    = CellSize - 1
	chainPayloadSize = chainDataSize - linkSize
)

type chainRecord struct {
	_    Tag
	data [chainDataSize]byte
}

func readLink(area []byte) Cell { return Cell(binary.LittleEndian.Uint32(area[len(area)-linkSize:])) }

func writeLink(area []byte, cell Cell) {
	binary.LittleEndian.PutUint32(area[len(area)-linkSize:], uint32(cell))
}

func (a *Arena) getChainData(cell Cell) []byte { return Get[chainRecord](a, cell, tagChain).data[:] }

// CountChainCells returns the number of cells of a chain of length bytes.
func CountChainCells(length int) int {
	return max((length-linkSize+chainPayloadSize-1)/chainPayloadSize, 1)
}

// StoreChain copies data into a new chain of cells and returns its first cell.
func (a *Arena) StoreChain(data []byte) Cell {
	first := a.AllocateAdjacent(tagChain)
	area := a.getChainData(first)
	for len(data) > chainDataSize {
		next := a.AllocateAdjacent(tagChain)
		data = data[copy(area[:chainPayloadSize], data):]
		writeLink(area, next)
		area = a.getChainData(next)
	}
	copy(area, data)
	return first
}

// AppendChain appends the length bytes of the chain at cell to buffer.
func (a *Arena) AppendChain(buffer []byte, cell Cell, length int) []byte {
	area := a.getChainData(cell)
	for ; length > chainDataSize; length -= chainPayloadSize {
		buffer = append(buffer, area[:chainPayloadSize]...)
		area = a.getChainData(readLink(area))
	}
	return append(buffer, area[:length]...)
}

// IsChainEqual reports whether the chain at cell, which must have the length of data, equals data.
func (a *Arena) IsChainEqual(cell Cell, data []byte) bool {
	area := &Get[chainRecord](a, cell, tagChain).data
	for data = data[:len(data):len(data)]; len(data) > chainDataSize; data = data[chainPayloadSize:len(data):len(data)] {
		// Three overlapping words, where the == operator would call the runtime.
		const last = chainPayloadSize - 8
		part, order := (*[chainPayloadSize]byte)(data), binary.LittleEndian
		if order.Uint64(area[:]) != order.Uint64(part[:]) || order.Uint64(area[8:]) != order.Uint64(part[8:]) ||
			order.Uint64(area[last:]) != order.Uint64(part[last:]) {
			return false
		}
		area = &Get[chainRecord](a, Cell(order.Uint32(area[chainPayloadSize:])), tagChain).data
	}
	return string(area[:len(data)]) == string(data)
}

// FreeChain frees the chain of length bytes at cell.
func (a *Arena) FreeChain(cell Cell, length int) {
	for range CountChainCells(length) {
		next := readLink(a.getChainData(cell))
		a.Free(cell)
		cell = next
	}
}
