package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// AppendReplays appends the frames with which the client of a session would replay its locks and its requests with a
// ticket. A conversion has the lock's present handle. It reports false once frames exceeds maxLength, and changes nothing.
func (r *Requester) AppendReplays(frames []byte, id SessionID, maxLength int) ([]byte, bool) {
	for cell := r.getFirstLock(r.sessions.byID[id].bindings); cell != 0; cell = r.getNextInSession(cell) {
		lock := r.getLock(cell)
		request := r.findPendingRequest(lock)
		isQueued := request != nil && request.ticket.Load() != 0 && r.getDetail(request.detail).locks[request.grantedCount] == cell
		if lock.isHeld() {
			held, kind := r.newReplay(cell), lock.getKind()
			held.Modes[kind], held.Replay.Handles[kind], held.Replay.Sequences[kind] = lock.getMode(), uint32(cell), lock.sequence.Load()
			held.Replay.IsConverting, held.Replay.AreValuesConfirmed = isQueued, !lock.has(lockChangedValue)
			frames = held.Append(frames)
		}
		if isQueued {
			frames = r.newQueuedReplay(cell, request).Append(frames)
		}
		if len(frames) > maxLength {
			return nil, false
		}
	}
	return frames, true
}

// newReplay returns a replay with the name and the lasting flags of a lock, and without a kind.
func (r *Requester) newReplay(cell arena.Cell) *wire.Request {
	lock := r.getLock(cell)
	group := r.Groups.Get(r.getLockBinding(lock).group)
	key := r.Groups.LoadKey(group)
	lockspace, _ := resource.SplitGroupKey(key)
	return &wire.Request{
		Type: wire.RequestLock, Owner: r.getOwner(r.getBindingCell(lock)).ID, Range: r.loadRange(cell, lock), Replay: new(wire.Replay),
		Labels:    []byte(r.describeHolder(cell).Labels),
		Lockspace: lockspace, Name: resource.AppendName(nil, key, r.getFile(group, lock), r.View.GroupDigits),
		Modes: [...]resource.Mode{resource.NoMode, resource.NoMode, resource.NoMode},
		Flags: selectFlags(lock.has(lockNotify), wire.FlagNotify) | selectFlags(lock.has(lockNotifyTry), wire.FlagNotifyTry) |
			selectFlags(lock.has(lockReadsValue), wire.FlagValue) | selectFlags(lock.has(lockReclaimable), wire.FlagReclaimable),
	}
}

// newQueuedReplay returns the replay of request, whose waiting lock is in cell.
func (r *Requester) newQueuedReplay(cell arena.Cell, request *requestRecord) *wire.Request {
	queued, detail := r.newReplay(cell), r.getDetail(request.detail)
	queued.ID = detail.id
	queued.Replay.Ticket, queued.Replay.Kind = request.ticket.Load(), r.getLock(detail.locks[request.grantedCount]).getKind()
	for index, lockCell := range detail.getLocks() {
		kind := r.getLock(lockCell).getKind()
		queued.Modes[kind], queued.Replay.Handles[kind] = request.modes[index], uint32(lockCell)
	}
	if lock := r.getLock(cell); lock.isHeld() {
		queued.Type, queued.Handle, queued.Mode = wire.RequestConvert, uint32(cell), request.modes[0]
		queued.Flags = selectFlags(request.modes[keptModeIndex] != queued.Mode, wire.FlagAcknowledge)
		queued.Replay.Sequences[lock.getKind()] = lock.sequence.Load()
	}
	queued.Flags |= wire.FlagReportQueued | selectFlags(request.has(requestAllowsDelegation), wire.FlagAllowDelegation)
	return queued
}
