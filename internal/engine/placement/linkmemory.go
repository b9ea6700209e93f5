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

// ComputeMinWorkerCap returns the least cap that holds the shares of the links to serverCount servers, and as much in records.
func ComputeMinWorkerCap(serverCount int) int64 { return 2 * computeLinkReserve(serverCount) }

// ComputeMinCap returns the least cap of a server, which has links to memberCount members. Its connections fit below its admission watermark.
func ComputeMinCap(memberCount int) int64 {
	return max(ComputeMinWorkerCap(memberCount), computeLinkReserve(memberCount)+ComputeConnectionReserve(memberCount)*5/2)
}

const (
	// ConnectionBytesPerMember is the memory of a lock connection and of the one that a member has to the coordinator.
	ConnectionBytesPerMember = 56 << 10
	// UnchargedConnectionBytes are part of an idle daemon.
	UnchargedConnectionBytes = maxUnpooledMemberCount * ConnectionBytesPerMember
)

// ComputeConnectionReserve returns the memory that a server is charged for the connections of memberCount members, open or not.
// Nothing can refuse them, and any server can become the coordinator.
func ComputeConnectionReserve(memberCount int) int64 {
	return max(int64(memberCount)*ConnectionBytesPerMember-UnchargedConnectionBytes, 0)
}
