package arena

const chainPayloadSize = CellSize - 5

type chainRecord struct {
	_       Tag
	payload [chainPayloadSize]byte
	next    Cell
}

// CountChainCells returns the number of cells that length bytes occupy.
func CountChainCells(length int) int { return (length + chainPayloadSize - 1) / chainPayloadSize }

// StoreChain copies data into a new chain of cells and returns its first cell.
func (a *Arena) StoreChain(data []byte) (first Cell) {
	for link := &first; len(data) > 0; {
		*link = a.AllocateAdjacent(tagChain)
		record := Get[chainRecord](a, *link, tagChain)
		data = data[copy(record.payload[:], data):]
		link = &record.next
	}
	return first
}

// AppendChain appends the length bytes of the chain at cell to buffer.
func (a *Arena) AppendChain(buffer []byte, cell Cell, length int) []byte {
	for ; length > 0; length -= chainPayloadSize {
		record := Get[chainRecord](a, cell, tagChain)
		buffer = append(buffer, record.payload[:min(length, chainPayloadSize)]...)
		cell = record.next
	}
	return buffer
}

// IsChainEqual reports whether the chain at cell, which must have the length of data, equals data.
func (a *Arena) IsChainEqual(cell Cell, data []byte) bool {
	for ; len(data) > chainPayloadSize; data = data[chainPayloadSize:] {
		record := Get[chainRecord](a, cell, tagChain)
		if !isPayloadEqual(&record.payload, (*[chainPayloadSize]byte)(data)) {
			return false
		}
		cell = record.next
	}
	return len(data) == 0 || string(Get[chainRecord](a, cell, tagChain).payload[:len(data)]) == string(data)
}

// isPayloadEqual compares three overlapping words, where the == operator would call the runtime.
func isPayloadEqual(first, second *[chainPayloadSize]byte) bool {
	const last = chainPayloadSize - 8
	return [8]byte(first[:]) == [8]byte(second[:]) && [8]byte(first[8:]) == [8]byte(second[8:]) && [8]byte(first[last:]) == [8]byte(second[last:])
}

// FreeChain frees the chain at cell.
func (a *Arena) FreeChain(cell Cell) {
	for cell != 0 {
		next := Get[chainRecord](a, cell, tagChain).next
		a.Free(cell)
		cell = next
	}
}
