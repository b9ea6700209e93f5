package session

import (
	"bytes"
	"testing"
)

func TestRecordsKeepTheirFramesAndAreReusedWithoutAllocating(t *testing.T) {
	const recordCount = 3 * recordsPerPage
	var table recordTable
	var frames [recordCount][]byte
	for index := range frames {
		frames[index] = bytes.Repeat([]byte{byte(index)}, 1+index)
	}
	useRecords := func() {
		var indexes [recordCount]uint32
		for index, frame := range frames {
			indexes[index] = table.addRecord(frame)
		}
		for index, frame := range frames {
			if stored := table.getRecord(indexes[index]).frame; !bytes.Equal(stored, frame) {
				t.Fatalf("frame %d is %x, expected %x", index, stored, frame)
			}
			table.finishRequest(indexes[index])
		}
	}
	useRecords()
	if allocationCount := testing.AllocsPerRun(10, useRecords); allocationCount != 0 || table.length != recordCount {
		t.Fatalf("%v allocations and %d records, expected 0 and %d", allocationCount, table.length, recordCount)
	}
}
