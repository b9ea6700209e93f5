package lockfs

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock"
)

// In WAL mode, SQLite records each commit in a shared mapping of DATABASE-shm, the WAL index. A node's death loses its
// dirty pages, and a connection on another node would then overwrite committed transactions.
//
// Each connection has a shared lock on one byte of the index. The first locks it exclusively beforehand, and rebuilds
// the index. The mount grants the shared lock only while it has another lock on that byte, so all users of an index are
// on the node that has rebuilt it. SQLite retries the EAGAIN for 10 s, and then fails the statement.

var walIndexByte = loftlock.Range{Start: 128, Last: 128}

func containsWALIndexByte(ranges []loftlock.HeldRange) bool {
	return slices.ContainsFunc(ranges, func(held loftlock.HeldRange) bool { return held.Contains(walIndexByte) })
}

func (t *advisoryTable) isWALIndexRequest(request advisoryRequest) bool {
	if request.bytes != walIndexByte {
		return false
	}
	t.fs.mutex.Lock()
	defer t.fs.mutex.Unlock()
	return request.node.isWALIndex()
}

// isWALIndex needs fileSystem.mutex.
func (n *node) isWALIndex() bool { return strings.HasSuffix(n.name, "-shm") }

// hasWALIndexUser reports whether an owner on this mount uses the file of state. The caller holds the mutex.
func (t *advisoryTable) hasWALIndexUser(state *advisoryLock) bool {
	return slices.ContainsFunc(t.files[state.node].locks, func(other *advisoryLock) bool { return other.usesWALIndex })
}

func (t *advisoryTable) lockWALIndex(ctx context.Context, request advisoryRequest, state *advisoryLock) error {
	table := &t.fs.advisory
	table.mutex.Lock()
	isAllowed := request.mode == loftlock.EX || table.hasWALIndexUser(state)
	table.mutex.Unlock()
	if !isAllowed {
		return loftlock.ErrWouldBlock
	}
	if err := t.acquireRecordLock(ctx, request, state); err != nil {
		return err
	}
	table.mutex.Lock()
	isAllowed = request.mode == loftlock.EX || table.hasWALIndexUser(state) // The last user may have left meanwhile.
	state.usesWALIndex = isAllowed
	table.mutex.Unlock()
	if !isAllowed {
		return errors.Join(loftlock.ErrWouldBlock, state.ranges.Unlock(ctx, walIndexByte))
	}
	return nil
}
