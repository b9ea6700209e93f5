package session

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// replayWindowCount bounds the unanswered replays, and replayBatchCount those encoded in one critical section.
	replayWindowCount = 3584
	replayBatchCount  = 512
	// lastingFlags are the flags of a lock request that apply as long as the lock is held.
	lastingFlags = wire.FlagNotify | wire.FlagNotifyTry | wire.FlagValue | wire.FlagReclaimable
	// The key of a replay of held locks is the index of their record, followed by one bit for each Kind.
	replayKindMask = 1<<KindCount - 1
)

// heldReplay is the progress of the replay of the held locks.
type heldReplay struct {
	nextIndex       uint32
	unansweredCount int
	// keys is indexed by request ID, and is zero for one in freeIDs. The daemon finds low IDs without hashing.
	keys, freeIDs []uint32
	// refusedKeys are sent again after retryDelay.
	refusedKeys []uint32
	retryDelay  time.Duration
	// unsent is the end of output.
	output, unsent []byte
}

// replaySession returns nil after EventResumed.
func (p *replayer) replaySession() error {
	if err := p.replayHeldLocks(); err != nil {
		return err
	}
	// The daemon stops reading from a client that leaves its events unread.
	written, connection := make(chan struct{}), p.connection
	go func() {
		defer close(written)
		_, _ = connection.Write(p.encodeQueuedRequests()) // The read then fails too.
	}()
	for {
		frame, err := p.readEvent()
		if err != nil {
			return err
		}
		if frame != nil && p.event.Type == wire.EventResumed {
			<-written
			return nil
		}
		p.events = append(p.events, frame...)
	}
}

func (p *replayer) replayHeldLocks() error {
	p.handles = make([][KindCount]uint32, p.paused.recordCount)
	var held heldReplay
	for held.nextIndex < p.paused.recordCount || held.unansweredCount > 0 || len(held.refusedKeys) > 0 {
		if held.unansweredCount == 0 {
			time.Sleep(held.retryDelay)
			held.retryDelay = 0
		}
		mayEncode := held.retryDelay == 0 && held.unansweredCount < replayWindowCount &&
			(held.nextIndex < p.paused.recordCount || len(held.refusedKeys) > 0)
		if len(held.unsent) == 0 && mayEncode {
			p.encodeBatch(&held)
		}
		if len(held.unsent) > 0 {
			held.unsent = held.unsent[p.connection.TryWrite(held.unsent):]
		}
		if len(held.unsent) == 0 && mayEncode {
			continue
		}
		for hasEvent := true; hasEvent; hasEvent = p.hasEvent() {
			frame, err := p.readEvent()
			if frame != nil {
				err = p.handleHeldEvent(&held, frame)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// encodeBatch fills held.unsent. After Close it skips the remaining locks, which releases them.
func (p *replayer) encodeBatch(held *heldReplay) {
	c := p.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		held.nextIndex, held.refusedKeys = p.paused.recordCount, nil
		return
	}
	held.output = held.output[:0]
	for _, key := range held.refusedKeys {
		p.encodeHeldLocks(held, key)
	}
	held.refusedKeys = nil
	for endIndex := min(held.nextIndex+replayBatchCount, p.paused.recordCount); held.nextIndex < endIndex; held.nextIndex++ {
		var kinds uint32
		for kind, lock := range c.records.getRecord(held.nextIndex).locks {
			switch {
			case lock == nil:
			case p.paused.converting[lock]:
				p.encodeHeldLocks(held, held.nextIndex<<KindCount|1<<kind)
			default:
				kinds |= 1 << kind
			}
		}
		if kinds != 0 {
			p.encodeHeldLocks(held, held.nextIndex<<KindCount|kinds)
		}
	}
	held.unsent = held.output
}

// encodeHeldLocks appends the replay that key names. The caller holds the mutex.
func (p *replayer) encodeHeldLocks(held *heldReplay, key uint32) {
	record := p.client.records.getRecord(key >> KindCount)
	var message wire.Request
	replay := wire.Replay{AreValuesConfirmed: !p.client.session.isInherited}
	decodeOwnRequest(record.frame, &message)
	message.ID, message.Flags, message.Replay = held.allocateID(key), message.Flags&lastingFlags, &replay
	for index, kind := range protocolKinds {
		message.Modes[index] = resource.NoMode
		if lock := record.locks[kind]; key&(1<<kind) != 0 {
			message.Modes[index] = cmp.Or(p.paused.modes[lock], lock.Mode()).ToProtocol()
			replay.Handles[index], replay.Sequences[index] = record.handles[kind], lock.Sequence()
			replay.IsConverting = p.paused.converting[lock]
			if p.paused.downgrading[lock] || lock.hasState(stateValueUnconfirmed) {
				replay.AreValuesConfirmed = false
			}
		}
	}
	held.output = message.Append(held.output)
}

func (h *heldReplay) allocateID(key uint32) uint32 {
	if len(h.freeIDs) == 0 {
		h.freeIDs, h.keys = append(h.freeIDs, uint32(len(h.keys))), append(h.keys, 0)
	}
	id := h.freeIDs[len(h.freeIDs)-1]
	h.freeIDs, h.keys[id] = h.freeIDs[:len(h.freeIDs)-1], key
	h.unansweredCount++
	return id
}

func (p *replayer) handleHeldEvent(held *heldReplay, frame []byte) error {
	event := &p.event
	var key uint32
	if uint64(event.ID) < uint64(len(held.keys)) {
		key = held.keys[event.ID]
	}
	switch {
	case event.Type != wire.EventGranted && event.Type != wire.EventFailed:
		p.events = append(p.events, frame...)
		return nil
	case key == 0:
		return fmt.Errorf("%w: event type %d names the unknown request %d", wire.ErrMalformed, event.Type, event.ID)
	case event.Type == wire.EventFailed && event.Status == wire.StatusMemoryLimit:
		held.refusedKeys = append(held.refusedKeys, key)
		held.retryDelay = time.Duration(max(event.RetryMilliseconds, 1)) * time.Millisecond
	case event.Type == wire.EventFailed:
		return decodeFailure(event)
	case int(event.GrantCount) != bits.OnesCount32(key&replayKindMask):
		return fmt.Errorf("%w: request %d got %d grants", wire.ErrMalformed, event.ID, event.GrantCount)
	default:
		grants := event.Grants[:]
		for _, kind := range protocolKinds {
			if key&(1<<kind) != 0 {
				p.handles[key>>KindCount][kind], grants = grants[0].Handle, grants[1:]
			}
		}
	}
	held.freeIDs, held.keys[event.ID] = append(held.freeIDs, event.ID), 0
	held.unansweredCount--
	return nil
}

// encodeQueuedRequests returns the replays of the requests that have a ticket, followed by RequestEndReplay.
func (p *replayer) encodeQueuedRequests() (frames []byte) {
	c := p.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := 0; index < len(p.paused.queued) && c.err == nil; index++ {
		entry := p.paused.queued[index]
		replay := wire.Replay{Ticket: entry.ticket, Kind: entry.queuedKind, Handles: entry.queuedHandles}
		var message wire.Request
		if lock := entry.lock; lock == nil {
			decodeOwnRequest(c.records.getRecord(entry.recordIndex).frame, &message)
		} else {
			message = c.newConversion(entry, p.handles[lock.reference][lock.Kind()])
			replay.Sequences[lock.Kind().ToProtocol()] = lock.Sequence()
		}
		message.Replay = &replay
		frames = message.Append(frames)
	}
	return (&wire.Request{Type: wire.RequestEndReplay}).Append(frames)
}
