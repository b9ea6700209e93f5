package store

import (
	"fmt"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// A directory's groups all have one of a few shard indexes in their hashes.
func TestDirectoryGroupsSpreadOverBuckets(t *testing.T) {
	const shardCount, groupCount, maxChainLength = 64, 4000, 12
	cells, err := arena.New(1<<19, 1<<19)
	if err != nil {
		t.Fatal(err)
	}
	defer cells.Close()
	groups, err := NewGroups(cells, shardCount)
	if err != nil {
		t.Fatal(err)
	}
	defer groups.Close()
	for index := 0; groups.Len() < groupCount; index++ {
		if key := fmt.Appendf(nil, "%d/x", index); resource.HashKey(key)%shardCount == 0 {
			groups.Create(resource.HashKey(key), key)
		}
	}
	for bucketIndex := range groups.CountBuckets() {
		if length := len(groups.AppendRecords(nil, bucketIndex, 1)); length > maxChainLength {
			t.Fatalf("bucket %d has %d of %d groups, expected at most %d", bucketIndex, length, groupCount, maxChainLength)
		}
	}
}
