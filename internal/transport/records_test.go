package transport

import (
	"slices"
	"testing"
)

func TestRecordCounterFindsEachEndAtAnyReadLength(t *testing.T) {
	var data []byte
	var endOffsets []int
	for _, length := range []int{17, 0, 300, 1, 0} {
		data = append(append(data, 23, 3, 3, byte(length>>8), byte(length)), make([]byte, length)...)
		endOffsets = append(endOffsets, len(data))
	}
	for readLength := 1; readLength <= len(data); readLength++ {
		var counter recordCounter
		offset := 0
		for input := range slices.Chunk(data, readLength) {
			counter.countRecords(input)
			offset += len(input)
			if expected, _ := slices.BinarySearch(endOffsets, offset+1); counter.completeCount != expected {
				t.Fatalf("reads of %d bytes: %d records at offset %d, expected %d", readLength, counter.completeCount, offset, expected)
			}
		}
	}
}
