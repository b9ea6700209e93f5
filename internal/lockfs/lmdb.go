package lockfs

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// LMDB keeps mutexes in a shared mapping of its lock file. A futex wakes no waiter on another node, which would hang.
// Each process but the first waits for a shared lock on byte 0 when it opens the database. The mount fails that
// request while another node has such a lock.

const lmdbMagicNumber = 0xBEEFC0DE

var (
	lmdbUserByte = loftlock.Range{}
	// errUsedOnOtherNode fails the lock request with which a program opens a database that only one node can use.
	errUsedOnOtherNode error = unix.EBUSY
)

func (t *advisoryTable) isLMDBOpenRequest(request advisoryRequest) bool {
	if request.bytes != lmdbUserByte || request.mode != loftlock.PR || !request.isBlocking {
		return false
	}
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	return request.node.name == "lock.mdb" || strings.HasSuffix(request.node.name, "-lock")
}

// joinLMDBUsers checks after the grant, since the first user initializes the file under an exclusive lock.
func (t *advisoryTable) joinLMDBUsers(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	fs := t.fs
	if err := t.acquireRecordLock(ctx, request, state); err != nil {
		return err
	}
	var magic [4]byte
	_, err := fs.readDirectly(request.from, fs.getHandle(request.handleID), magic[:], 0)
	if err == nil && binary.NativeEndian.Uint32(magic[:]) == lmdbMagicNumber {
		err = t.tryTwice(ctx, request, func() error {
			return fs.runQuery(ctx, func() error { return t.checkLMDBUsers(ctx, request.resource) })
		})
	}
	if errors.Is(err, loftlock.ErrWouldBlock) {
		err = errUsedOnOtherNode
	}
	if err != nil {
		return errors.Join(err, state.ranges.Unlock(fs.lifetime, lmdbUserByte))
	}
	return nil
}

// checkLMDBUsers returns ErrWouldBlock if another node has a lock on lmdbUserByte of target.
func (t *advisoryTable) checkLMDBUsers(ctx context.Context, target loftlock.Resource) error {
	dump, err := t.fs.client.GetRangeLocks(ctx, target)
	if slices.ContainsFunc(dump.Granted, func(holder loftlock.LockEntry) bool {
		return holder.Node != t.fs.client.Node() && holder.Range != nil && holder.Range.Start == lmdbUserByte.Start
	}) {
		return loftlock.ErrWouldBlock
	}
	return err
}
