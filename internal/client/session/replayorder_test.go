package session

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func newClientWithShots(getShot func(index int) int) *Client {
	c := new(Client)
	for index := range minSortedCount {
		request := wire.Request{Type: wire.RequestLock, Name: fmt.Appendf(nil, "/shot%d/frame.10%02d.exr", getShot(index), index%100)}
		c.records.addLock(c.records.addRecord(request.Append(nil)), new(Lock), 0)
	}
	return c
}

func TestScatteredRecordsAreReplayedByGroup(t *testing.T) {
	const shotCount = 20
	getShot := func(index int) int { return index % shotCount }
	order := newClientWithShots(getShot).sortRecords(minSortedCount)
	runs := slices.CompactFunc(slices.Clone(order), func(first, second uint32) bool { return getShot(int(first)) == getShot(int(second)) })
	if slices.Sort(order); len(runs) != shotCount || len(slices.Compact(order)) != minSortedCount {
		t.Errorf("the order has %d records in %d runs, expected %d in %d", len(order), len(runs), minSortedCount, shotCount)
	}
}

func TestConsecutiveRecordsAreNotSorted(t *testing.T) {
	if order := newClientWithShots(func(index int) int { return index / 63 }).sortRecords(minSortedCount); order != nil {
		t.Errorf("%d records were sorted", len(order))
	}
}
