package engine

import (
	"fmt"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// A directory's groups all have one of a few shard indexes in their hashes.
func TestDirectoryGroupsSpreadOverBuckets(t *testing.T) {
	const shardCount, groupCount, maxChainLength = 64, 4000, 12
	directory := newShardedTestCluster(t, shardCount, shardCount, 16<<20, placement.Options{}).engines[0]
	for index := 0; directory.groups.Len() < groupCount; index++ {
		if key := fmt.Appendf(nil, "%d/x", index); directory.getDirectory(hashKey(key)) == directory.config.Self {
			directory.createEntry(hashKey(key), key, entryMastered)
		}
	}
	for bucketIndex := range directory.groups.CountBuckets() {
		if length := len(directory.listGroups(bucketIndex, 1)); length > maxChainLength {
			t.Fatalf("bucket %d has %d of %d groups, expected at most %d", bucketIndex, length, groupCount, maxChainLength)
		}
	}
}
