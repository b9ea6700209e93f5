package arena

import (
	"math"
	"unsafe"
)

const nameDataSize = 18

// nameRecord holds a short string and is a member of a list. A string that does
// not fit in data continues in a chain, to which the end of data links.
type nameRecord struct {
	_      Tag
	length uint8
	data   [nameDataSize]byte
	links  Links
}

const (
	// MaxNameLength is the longest string that StoreName accepts.
	MaxNameLength = math.MaxUint8
	// NameList operates on lists of names.
	NameList = List(unsafe.Offsetof(nameRecord{}.links))

	nameHeadLength = nameDataSize - linkSize
)

// CountNameCells returns the number of cells of a name of length bytes.
func CountNameCells(length int) int {
	if length <= nameDataSize {
		return 1
	}
	return 1 + CountChainCells(length-nameHeadLength)
}

// StoreName copies name into a new record with the given tag, which is on no list yet.
func (a *Arena) StoreName(tag Tag, name []byte) Cell {
	cell := a.Allocate(tag)
	record := Get[nameRecord](a, cell, tag)
	record.length = uint8(len(name))
	if copy(record.data[:], name) < len(name) {
		writeLink(record.data[:], a.StoreChain(name[nameHeadLength:]))
	}
	return cell
}

// AppendName appends the name in cell to buffer.
func (a *Arena) AppendName(buffer []byte, cell Cell, tag Tag) []byte {
	record := Get[nameRecord](a, cell, tag)
	if record.length <= nameDataSize {
		return append(buffer, record.data[:record.length]...)
	}
	buffer = append(buffer, record.data[:nameHeadLength]...)
	return a.AppendChain(buffer, readLink(record.data[:]), int(record.length)-nameHeadLength)
}

// FreeName frees the name in cell, which must be on no list.
func (a *Arena) FreeName(cell Cell, tag Tag) {
	if record := Get[nameRecord](a, cell, tag); record.length > nameDataSize {
		a.FreeChain(readLink(record.data[:]), int(record.length)-nameHeadLength)
	}
	a.Free(cell)
}
