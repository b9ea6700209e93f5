package requester

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// AppendReplays appends the frames with which the client of a session would replay its locks and its requests with a
// ticket. A conversion has the lock's present handle. It reports false once frames exceeds maxLength, and changes nothing.
func (i *Inspector) AppendReplays(frames []byte, id SessionID, maxLength int) ([]byte, bool) {
	for cell := i.getFirstLock(i.sessions.byID[id].bindings); cell != 0; cell = i.getNextInSession(cell) {
		lock := i.getLock(cell)
		request := i.findPendingRequest(lock)
		isQueued := request != nil && request.ticket.Load() != 0 && i.getDetail(request.detail).locks[request.grantedCount] == cell
		if lock.isHeld() {
			held, kind := i.newReplay(cell), lock.getKind()
			held.Modes[kind], held.Replay.Handles[kind], held.Replay.Sequences[kind] = lock.getMode(), uint32(cell), lock.sequence.Load()
			held.Replay.IsConverting, held.Replay.AreValuesConfirmed = isQueued, !lock.has(lockChangedValue)
			frames = held.Append(frames)
		}
		if isQueued {
			frames = i.newQueuedReplay(cell, request).Append(frames)
		}
		if len(frames) > maxLength {
			return nil, false
		}
	}
	return frames, true
}

// newReplay returns a replay with the name and the lasting flags of a lock, and without a kind.
func (i *Inspector) newReplay(cell arena.Cell) *wire.Request {
	lock := i.getLock(cell)
	group := i.Groups.Get(i.getLockBinding(lock).group)
	key := i.Groups.LoadKey(group)
	lockspace, _ := resource.SplitGroupKey(key)
	return &wire.Request{
		Type: wire.RequestLock, Owner: i.getOwner(i.getBindingCell(lock)).ID, Range: i.loadRange(cell, lock), Replay: new(wire.Replay),
		Labels:    []byte(i.describeHolder(cell).Labels),
		Lockspace: lockspace, Name: resource.AppendName(nil, key, i.getFile(group, lock), i.View.GroupDigits),
		Modes: [...]resource.Mode{resource.NoMode, resource.NoMode, resource.NoMode},
		Flags: selectFlags(lock.has(lockNotify), wire.FlagNotify) | selectFlags(lock.has(lockNotifyTry), wire.FlagNotifyTry) |
			selectFlags(lock.has(lockReadsValue), wire.FlagValue) | selectFlags(lock.has(lockReclaimable), wire.FlagReclaimable),
	}
}

// newQueuedReplay returns the replay of request, whose waiting lock is in cell.
func (i *Inspector) newQueuedReplay(cell arena.Cell, request *requestRecord) *wire.Request {
	queued, detail := i.newReplay(cell), i.getDetail(request.detail)
	queued.ID = detail.id
	queued.Replay.Ticket, queued.Replay.Kind = request.ticket.Load(), i.getLock(detail.locks[request.grantedCount]).getKind()
	for index, lockCell := range detail.getLocks() {
		kind := i.getLock(lockCell).getKind()
		queued.Modes[kind], queued.Replay.Handles[kind] = request.modes[index], uint32(lockCell)
	}
	if lock := i.getLock(cell); lock.isHeld() {
		queued.Type, queued.Handle, queued.Mode = wire.RequestConvert, uint32(cell), request.modes[0]
		queued.Flags = selectFlags(request.modes[keptModeIndex] != queued.Mode, wire.FlagAcknowledge)
		queued.Replay.Sequences[lock.getKind()] = lock.sequence.Load()
	}
	queued.Flags |= wire.FlagReportQueued | selectFlags(request.has(requestAllowsDelegation), wire.FlagAllowDelegation)
	return queued
}
