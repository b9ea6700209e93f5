package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/requester"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file passes the calls for a node's clients and operators to the packages that document them.

// OpenSession registers a client. pid and command appear in lock dumps.
func (e *Engine) OpenSession(pid int32, command string) (SessionID, error) {
	return e.requester.OpenSession(pid, command)
}

// SetSessionPID replaces the process ID that listings show for a session.
func (e *Engine) SetSessionPID(id SessionID, pid int32) { e.requester.SetSessionPID(id, pid) }

// AllowDrainReclaim makes the node ask for all reclaimable locks of a session while it drains.
func (e *Engine) AllowDrainReclaim(id SessionID) { e.requester.Reclaimer.AllowDrainReclaim(id) }

// CloseSession withdraws a client's requests and releases its locks. The session gets no further event.
func (e *Engine) CloseSession(id SessionID) { e.requester.CloseSession(id) }

// CanHandle reports whether HandleRequest may be called for request now. If not,
// the caller keeps it, with the session's later requests, and asks again after the next Run.
func (e *Engine) CanHandle(request *wire.Request) bool { return e.requester.CanHandle(request) }

// HandleRequest applies a client's lock, conversion, downgrade, unlock or cancellation.
func (e *Engine) HandleRequest(id SessionID, request *wire.Request) {
	e.startBackgroundStep()
	e.requester.HandleRequest(id, request)
}

// PrefetchRequests speeds up the HandleRequest calls for at most InputBatchLength requests. It is optional.
func (e *Engine) PrefetchRequests(requests []wire.Request) { e.requester.PrefetchRequests(requests) }

// NeedsBackpressure reports whether the node, or a master that has just answered it,
// is close to refusing locks while other nodes are taking its groups.
func (e *Engine) NeedsBackpressure() bool {
	return e.node.Network.IsThrottled() || e.rebalancer.NeedsBackpressure()
}

// IsUnderPressure reports whether the node's usage is above its shed watermark.
func (e *Engine) IsUnderPressure() bool { return e.node.Memory.IsUnderPressure() }

// DumpLocks finds the holders and waiters of a resource. The engine calls finish exactly once.
func (e *Engine) DumpLocks(lockspace, name []byte, kind resource.Kind, finish func(wire.LockDump, error)) {
	e.queries.DumpLocks(lockspace, name, kind, finish)
}

// DumpRanges finds the range locks with which a request of session id for queried in mode would conflict.
// The engine calls finish exactly once.
func (e *Engine) DumpRanges(
	id SessionID, lockspace, name []byte, kind resource.Kind, queried resource.Range, mode resource.Mode,
	finish func(wire.LockDump, error),
) {
	queried.Session = uint16(id)
	e.queries.DumpRanges(lockspace, name, kind, queried, mode, finish)
}

// GetCachedLocation returns the nodes to which a request for a name would be sent now.
func (e *Engine) GetCachedLocation(lockspace, name []byte) wire.Location {
	return e.requester.Inspector.GetCachedLocation(lockspace, name)
}

// Remaster moves, pins or unpins the group of a name. The engine calls finish exactly once.
func (e *Engine) Remaster(action string, lockspace, name []byte, nodeNumber uint32, finish func(error)) {
	e.queries.Remaster(action, lockspace, name, nodeNumber, finish)
}

// ListLocks does one step of a listing of the locks of the node's clients. It also works on a suspended node.
func (e *Engine) ListLocks(cursor int, filter *wire.LockFilter, collector requester.LockCollector) (nextCursor int) {
	e.startBackgroundStep()
	return e.requester.Inspector.ListLocks(cursor, filter, collector)
}

// CountReplayBytes returns the argument of the successor's ReserveReplayMemory.
func (e *Engine) CountReplayBytes() int64 { return e.requester.Replayer.CountReplayBytes() }

// ReserveReplayMemory keeps bytes free for the clients' replays. It is called before the engine's first input.
func (e *Engine) ReserveReplayMemory(bytes int64) { e.requester.Replayer.Reserve(bytes) }

// FinishReplay says that each client of the node's predecessor has ended its replay or has exited.
func (e *Engine) FinishReplay() { e.requester.Replayer.Finish() }

// IsReplayFinished reports whether the predecessor can leave the view.
func (e *Engine) IsReplayFinished() bool { return e.requester.Replayer.IsFinished() }

// AppendReplays appends the replay of a session's locks and requests to frames, unless that exceeds maxLength.
func (e *Engine) AppendReplays(frames []byte, id SessionID, maxLength int) (result []byte, isComplete bool) {
	return e.requester.Inspector.AppendReplays(frames, id, maxLength)
}

// CountSeals returns the number of seal locks that the node holds.
func (e *Engine) CountSeals() int { return e.requester.CountSeals() }

// ListSeals returns the filters of the seal locks that the node holds, by group key. The caller must not modify them.
func (e *Engine) ListSeals() map[string]resource.Filter { return e.requester.ListSeals() }

// RestoreSeals takes seals that the predecessor held at its exit. It is called at most once, before the first replay.
func (e *Engine) RestoreSeals(filters map[string]resource.Filter, replayedMembers ReplayedMembers) {
	e.requester.Replayer.RestoreSeals(filters, replayedMembers)
}

// ListReplayedMembers returns the second argument of the successor's RestoreSeals.
func (e *Engine) ListReplayedMembers() ReplayedMembers {
	return e.requester.Replayer.ListReplayedMembers()
}

// DescribeRequest returns the lock that a request waits for, without its age, or nil if the request is unknown.
func (e *Engine) DescribeRequest(id SessionID, requestID uint32) *wire.ListedLock {
	return e.requester.Inspector.DescribeRequest(id, requestID)
}

// TakeServiceLeaseDemand reports whether the node has served a request, since the last call, that a service lease makes faster.
func (e *Engine) TakeServiceLeaseDemand() bool { return e.master.Claims.TakeServiceLeaseDemand() }
