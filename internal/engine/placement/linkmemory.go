package placement

const (
	// minShareBytes is the least memory of one link. It matters only under small caps.
	minShareBytes = 24 << 10
	// Above maxUnpooledMemberCount members, a third of the links' memory is a pool, for which each further link adds at least minPoolBytesPerLink.
	maxUnpooledMemberCount = 256
	minPoolBytesPerLink    = 8 << 10
	// spareLinkCount shares are for a node's messages to itself.
	spareLinkCount = 2
)

// LinkMemory divides a node's memory above its records.
type LinkMemory struct {
	// Each link has ShareBytes, and busy ones borrow from PoolBytes.
	ShareBytes, PoolBytes int64
}

// DivideLinkMemory returns the LinkMemory of a node with capBytes and linkCount links, in a cluster of memberCount members.
func DivideLinkMemory(capBytes int64, linkCount, memberCount int) LinkMemory {
	shareCount := int64(linkCount + spareLinkCount)
	evenBytes := (capBytes - ComputeRecordLimit(capBytes)) / shareCount
	if memberCount <= maxUnpooledMemberCount {
		return LinkMemory{ShareBytes: max(evenBytes, minShareBytes)}
	}
	shareBytes := max(evenBytes*2/3, minShareBytes)
	return LinkMemory{ShareBytes: shareBytes, PoolBytes: max(0, capBytes-computeRecordBytes(capBytes, linkCount)-shareBytes*shareCount)}
}

// computeRecordBytes returns Watermarks.Records.
func computeRecordBytes(capBytes int64, linkCount int) int64 {
	minPoolBytes := minPoolBytesPerLink * int64(max(0, linkCount-maxUnpooledMemberCount))
	return max(min(ComputeRecordLimit(capBytes), capBytes-computeLinkReserve(linkCount)-minPoolBytes), capBytes/2)
}

func computeLinkReserve(linkCount int) int64 { return minShareBytes * int64(linkCount+spareLinkCount) }

// ComputeMinCap returns the least cap that holds the shares of linkCount links, and as much in records.
// A server has links to all members, and a worker only to the servers.
func ComputeMinCap(linkCount int) int64 { return 2 * computeLinkReserve(linkCount) }
