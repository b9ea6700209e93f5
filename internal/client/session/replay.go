package session

import (
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// replayWindowCount bounds the unanswered replays, and replayBatchCount those encoded in one critical section.
	// The daemon reads only as many as its round trips and its memory call for.
	replayWindowCount = 1 << 17
	replayBatchCount  = 512
	// lastingFlags are the flags of a lock request that apply as long as the lock is held.
	lastingFlags = wire.FlagNotify | wire.FlagNotifyTry | wire.FlagValue | wire.FlagReclaimable
	// The key of a replay of held locks is the index of their record, followed by one bit for each Kind.
	replayKindMask = 1<<KindCount - 1
)

// heldReplay is the progress of the replay of the held locks. One goroutine sends them, and another reads the answers.
type heldReplay struct {
	// mutex guards the fields, and precedes the client's. changed is signaled when either goroutine may continue.
	mutex   sync.Mutex
	changed sync.Cond
	// hasEnded is set once no more answers are read.
	hasEnded bool

	nextIndex       uint32
	unansweredCount int
	// keys is indexed by request ID, and is zero for one in freeIDs. The daemon finds low IDs without hashing.
	keys, freeIDs []uint32
	// refusedKeys are sent again after retryDelay.
	refusedKeys []uint32
	retryDelay  time.Duration
	output      []byte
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
	held := new(heldReplay)
	held.changed.L = &held.mutex
	go p.sendHeldLocks(held, p.connection, p.paused.recordCount)
	held.mutex.Lock()
	defer held.mutex.Unlock()
	defer held.changed.Broadcast()
	err := p.readHeldAnswers(held)
	held.hasEnded = true
	return err
}

// readHeldAnswers returns once all held locks are granted. The caller holds held.mutex, which it releases while it waits.
func (p *replayer) readHeldAnswers(held *heldReplay) error {
	for held.unansweredCount > 0 || held.hasUnsent(p.paused.recordCount) {
		if held.unansweredCount == 0 {
			held.changed.Broadcast()
			held.changed.Wait()
			continue
		}
		mustWait := !p.hasEvent()
		if mustWait {
			held.changed.Broadcast()
			held.mutex.Unlock()
		}
		frame, err := p.readEvent()
		if mustWait {
			held.mutex.Lock()
		}
		if frame != nil {
			err = p.handleHeldEvent(held, frame)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *heldReplay) hasUnsent(recordCount uint32) bool {
	return h.nextIndex < recordCount || len(h.refusedKeys) > 0
}

// sendHeldLocks runs until held.hasEnded. After a refusal it waits for all answers, and then for the retry hint.
func (p *replayer) sendHeldLocks(held *heldReplay, connection io.Writer, recordCount uint32) {
	held.mutex.Lock()
	defer held.mutex.Unlock()
	for !held.hasEnded {
		switch delay := held.retryDelay; {
		case !held.hasUnsent(recordCount), held.unansweredCount >= replayWindowCount, delay > 0 && held.unansweredCount > 0:
			held.changed.Wait()
		case delay > 0:
			held.retryDelay = 0
			held.mutex.Unlock()
			time.Sleep(delay)
			held.mutex.Lock()
		default:
			p.encodeBatch(held)
			held.changed.Broadcast()
			held.mutex.Unlock()
			_, _ = connection.Write(held.output) // The read then fails too.
			held.mutex.Lock()
		}
	}
}

// encodeBatch fills held.output. After Close it skips the remaining locks, which releases them.
func (p *replayer) encodeBatch(held *heldReplay) {
	c := p.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	held.output = held.output[:0]
	if c.err != nil {
		held.nextIndex, held.refusedKeys = p.paused.recordCount, nil
		return
	}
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
