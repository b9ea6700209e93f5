package lockfs

import "testing"

// Without a confirmed barrier, a write may have taken the old size and wait for its buffer.
func TestUnconfirmedFileBarrierAssumesOneWrite(t *testing.T) {
	const oldSize, newSize = 3, 8
	fs, target := new(fileSystem).connectComponents(), &node{writableCount: 1}
	fs.owner.Uid = otherUser.Uid
	history := &target.size.history
	history.addSize(oldSize)
	history.addSize(newSize)
	history.confirmSize(newSize, func() bool { return false }, func() lockHolder { return fs.writeCalls.probeInodeLock(target) })
	if !history.mayBeAtSize(caller{}, oldSize) {
		t.Error("the first write at the old size is not a possible append")
	}
	if history.endAssumedHolders(); history.mayBeAtSize(caller{}, oldSize) {
		t.Error("the second write at the old size is a possible append")
	}
}
