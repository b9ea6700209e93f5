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
	replayWindowCount = 1 << 19
	replayBatchCount  = 1024
	// lastingFlags are the flags of a lock request that apply as long as the lock is held.
	lastingFlags = wire.FlagNotify | wire.FlagNotifyTry | wire.FlagValue | wire.FlagReclaimable
	// The request ID of a replay of held locks, its key, is the index of their record, followed by one bit for each Kind.
	replayKindMask = 1<<KindCount - 1
)

// heldReplay is the progress of the replay of the held locks. One goroutine sends them, and another reads the answers.
type heldReplay struct {
	// mutex guards the fields, and precedes the client's. changed is signaled when either goroutine may continue.
	mutex   sync.Mutex
	changed sync.Cond
	// hasEnded is set once no more answers are read.
	hasEnded bool

	// nextIndex is the position, in the order of the replay, of the first record that is not sent.
	// unansweredCount includes the replays that are being written.
	nextIndex       uint32
	unansweredCount int
	// refusedKeys are sent again after retryDelay.
	refusedKeys []uint32
	retryDelay  time.Duration
}

// heldEncoder encodes replays of held locks.
type heldEncoder struct {
	// order is the result of sortRecords.
	order       []uint32
	output      []byte
	replayCount int
	message     wire.Request
	replay      wire.Replay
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
	var sender sync.WaitGroup
	connection := p.connection
	sender.Go(func() { p.sendHeldLocks(held, connection, p.paused.recordCount) })
	held.mutex.Lock()
	err := p.readHeldAnswers(held)
	held.hasEnded = true
	held.changed.Broadcast()
	held.mutex.Unlock()
	if err == nil { // The connection takes one write at a time. After an error its close ends the sender.
		sender.Wait()
	}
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
	encoder := heldEncoder{order: p.client.sortRecords(recordCount)}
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
			refusedKeys, firstIndex := held.refusedKeys, held.nextIndex
			held.mutex.Unlock()
			endIndex := p.encodeBatch(&encoder, refusedKeys, firstIndex)
			held.mutex.Lock()
			held.refusedKeys, held.nextIndex = held.refusedKeys[len(refusedKeys):], endIndex
			held.unansweredCount += encoder.replayCount
			held.changed.Broadcast()
			held.mutex.Unlock()
			_, _ = connection.Write(encoder.output) // The read then fails too.
			held.mutex.Lock()
		}
	}
}

// encodeBatch fills encoder with the replays of refusedKeys and of some records from firstIndex on, and returns the index
// of the next. After Close it skips the remaining locks, which releases them.
func (p *replayer) encodeBatch(encoder *heldEncoder, refusedKeys []uint32, firstIndex uint32) (endIndex uint32) {
	c := p.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	encoder.output, encoder.replayCount = encoder.output[:0], 0
	if c.err != nil {
		return p.paused.recordCount
	}
	for _, key := range refusedKeys {
		p.encodeHeldLocks(encoder, key)
	}
	endIndex = min(firstIndex+replayBatchCount, p.paused.recordCount)
	for position := firstIndex; position < endIndex; position++ {
		index, kinds := position, uint32(0)
		if encoder.order != nil {
			if index = encoder.order[position]; position%prefetchCount == 0 {
				c.records.prefetchRecords(encoder.order[position:min(position+prefetchCount, endIndex)])
			}
		}
		for kind, lock := range &c.records.getRecord(index).locks {
			switch {
			case lock == nil:
			case p.paused.converting[lock]:
				p.encodeHeldLocks(encoder, index<<KindCount|1<<kind)
			default:
				kinds |= 1 << kind
			}
		}
		if kinds != 0 {
			p.encodeHeldLocks(encoder, index<<KindCount|kinds)
		}
	}
	return endIndex
}

// encodeHeldLocks appends the replay that key names. The caller holds the client's mutex.
func (p *replayer) encodeHeldLocks(encoder *heldEncoder, key uint32) {
	record, message, replay := p.client.records.getRecord(key>>KindCount), &encoder.message, &encoder.replay
	decodeOwnRequest(record.frame, message)
	*replay = wire.Replay{AreValuesConfirmed: !p.client.session.isInherited}
	message.ID, message.Flags, message.Replay = key, message.Flags&lastingFlags, replay
	for index, kind := range &protocolKinds {
		message.Modes[index] = resource.NoMode
		if lock := record.locks[kind]; key&(1<<kind) != 0 {
			message.Modes[index] = cmp.Or(p.paused.modes[lock], lock.Mode()).ToProtocol()
			replay.Handles[index], replay.Sequences[index] = record.handles[kind], lock.Sequence()
			replay.IsConverting = p.paused.converting[lock]
			if p.paused.downgrading[lock] {
				replay.AreValuesConfirmed = false
			}
		}
	}
	encoder.output = message.Append(encoder.output)
	encoder.replayCount++
}

func (p *replayer) handleHeldEvent(held *heldReplay, frame []byte) error {
	event, key := &p.event, p.event.ID
	switch {
	case event.Type != wire.EventGranted && event.Type != wire.EventFailed:
		p.events = append(p.events, frame...)
		return nil
	case key&replayKindMask == 0 || key>>KindCount >= uint32(len(p.handles)):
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
		for _, kind := range &protocolKinds {
			if key&(1<<kind) != 0 {
				p.handles[key>>KindCount][kind], grants = grants[0].Handle, grants[1:]
			}
		}
	}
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
