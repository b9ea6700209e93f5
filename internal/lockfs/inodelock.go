package lockfs

import (
	"bytes"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// A system call can hold the kernel's lock of an inode before it sends any request. The invalidation of an entry waits for the
// lock of its parent, and so for such a call. Most kernels take that lock first. Linux 6.19 to 7.1 first checks that the parent is a
// directory and the name valid, and then looks the name up (journal/mount-kernel-probe.md).

const (
	// fileBarrierName is invalid, so the kernel has no entry for it.
	fileBarrierName = "/"
	probeAttribute  = virtualAttributePrefix + "probe"
	// probePollCount is the number of consecutive polls that must find the invalidation blocked. A page fault also blocks it.
	probePollCount = 20
	// probeTimeout bounds the delay of a start by a program that holds the lock of the root. The probe then ends later.
	probeTimeout = 10 * time.Second
)

// directoryBarrierName is valid for the kernel, and too long for a source.
var directoryBarrierName = strings.Repeat("\x01", unix.NAME_MAX+1)

// waitForDirectoryLock returns once each call that held the kernel's lock of the directory nodeID has released it.
func (k *kernelNotifier) waitForDirectoryLock(nodeID uint64) {
	k.runBlockingCall(func() { _ = k.fs.kernel.InvalidateEntry(nodeID, directoryBarrierName) }) // It always fails.
}

func isBarrierLookup(request fusedev.Request) bool {
	return request.GetOpcode() == fusedev.OpcodeLookup && bytes.HasSuffix(request, []byte(directoryBarrierName+"\x00"))
}

// startFileBarrier returns a call that is blocked while the present holder keeps the kernel's lock of nodeID, if the probe has
// confirmed that.
func (k *kernelNotifier) startFileBarrier(nodeID uint64) *backgroundCall {
	return startBackgroundCall(func() {
		k.runBlockingCall(func() { _ = k.fs.kernel.InvalidateEntry(nodeID, fileBarrierName) }) // It always fails.
	})
}

// barrierProbe finds out whether startFileBarrier works on this kernel.
type barrierProbe struct {
	threadID    atomic.Uint32
	isConfirmed atomic.Bool
}

// probeFileBarrier makes a call on the mount's root that holds its lock until answerBarrierProbe returns. A mount by root
// reads the flags of each write, and needs no barrier.
func (k *kernelNotifier) probeFileBarrier() {
	fs := k.fs
	if fs.owner.Uid == 0 {
		return
	}
	call := startBackgroundCall(func() {
		fs.sizes.runOwnRequests(nil, func() {
			k.barrierProbe.threadID.Store(uint32(unix.Gettid()))
			defer k.barrierProbe.threadID.Store(0)
			_ = unix.Removexattr(fs.mountpoint, probeAttribute) // It always fails.
		})
	})
	select {
	case <-call.finished:
	case <-time.After(probeTimeout):
	}
}

// answerBarrierProbe reports whether the REMOVEXATTR request of threadID for nodeID is from probeFileBarrier.
func (k *kernelNotifier) answerBarrierProbe(threadID uint32, nodeID uint64) (isAnswered bool) {
	if threadID == 0 || threadID != k.barrierProbe.threadID.Load() {
		return false
	}
	barrier := k.startFileBarrier(nodeID)
	for blockedCount := 0; blockedCount < probePollCount; blockedCount++ {
		if barrier.pollEnd() || k.fs.lifetime.Err() != nil {
			return true
		}
		if !barrier.isBlocked() {
			blockedCount = 0
		}
	}
	k.barrierProbe.isConfirmed.Store(true)
	return true
}
