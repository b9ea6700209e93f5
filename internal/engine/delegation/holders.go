package delegation

import (
	"math/bits"
	"slices"
)

const wordBits = 64

// bitMatrix has a row for each resource and a column for each delegate.
type bitMatrix struct {
	words []uint64
	// rowLength is the number of words in a row.
	rowLength int
}

func (m *bitMatrix) countBytes() int { return cap(m.words) * wordBits / 8 }

func (m *bitMatrix) getRow(row int) []uint64 { return m.words[row*m.rowLength:][:m.rowLength] }

// addColumn makes column valid. It lengthens the rows by half, so that a growing term seldom copies them.
func (m *bitMatrix) addColumn(column int) {
	if column < m.rowLength*wordBits {
		return
	}
	wider := bitMatrix{rowLength: m.rowLength + m.rowLength/2 + 1}
	for row := 0; row*m.rowLength < len(m.words); row++ {
		wider.addRow()
		copy(wider.getRow(row), m.getRow(row))
	}
	*m = wider
}

func (m *bitMatrix) addRow() {
	length := len(m.words)
	m.words = slices.Grow(m.words, m.rowLength)[:length+m.rowLength]
	clear(m.words[length:])
}

// removeRow moves the last row in place of row.
func (m *bitMatrix) removeRow(row int) {
	length := len(m.words) - m.rowLength
	copy(m.getRow(row), m.words[length:])
	m.words = m.words[:length]
}

func (m *bitMatrix) contains(row, column int) bool {
	return m.getRow(row)[column/wordBits]>>(column%wordBits)&1 != 0
}

func (m *bitMatrix) toggle(row, column int) {
	m.getRow(row)[column/wordBits] ^= 1 << (column % wordBits)
}

// findNext returns the lowest column from firstColumn on whose bit is set in row, or -1.
func (m *bitMatrix) findNext(row, firstColumn int) int {
	words := m.getRow(row)
	for column := firstColumn; column/wordBits < len(words); column += wordBits - column%wordBits {
		if word := words[column/wordBits] >> (column % wordBits); word != 0 {
			return column + bits.TrailingZeros64(word)
		}
	}
	return -1
}
