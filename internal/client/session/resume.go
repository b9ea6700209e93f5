package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// When its daemon exits, a client is paused: it applies no event and sends nothing. Calls work as usual, with the old
// handles, and their frames collect in the output queue. Meanwhile the state of the moment of the pause is replayed to
// the next daemon (reconnect.go and replay.go). At the end all handles are replaced at once, also in the queued frames.

// writerPollInterval separates the checks for the end of the last write to a daemon that has exited.
const writerPollInterval = time.Millisecond

// errDaemonRestarted answers an admin request that the previous daemon left unanswered.
var errDaemonRestarted = fmt.Errorf("%w: the daemon has restarted, and the outcome of the command is unknown",
	ErrUnavailable)

// sessionState is what a client knows of its session between restarts. The client's mutex guards it.
type sessionState struct {
	Resumption
	// token is zero if the session ends with its daemon.
	token uint64
	// lastLeaseDeadline is Client.leaseDeadline, but outlasts Close.
	lastLeaseDeadline time.Duration
	// timeoutMilliseconds is the daemon's failure_timeout, or zero before protocol version 4.
	timeoutMilliseconds uint32
	// mayBeRegistered says that the next daemon may wait for this session.
	mayBeRegistered bool
	// isInherited says that another process has used the session, whose requests may be unconfirmed.
	isInherited bool
}

// pausedState is what was unfinished when the client was paused. The client's mutex guards it.
type pausedState struct {
	recordCount uint32
	// modes holds the earlier mode of each lock that has been weakened since.
	modes map[*Lock]Mode
	// queued have a ticket and are replayed, repeated are sent again, and the replay itself completes finished.
	queued, repeated, finished []*request
	// converting holds the locks of the conversions in queued.
	converting map[*Lock]bool
	// downgrading holds the locks with an unconfirmed down-conversion.
	downgrading map[*Lock]bool
	// needsReplay is false if a new session would do as well as the old one.
	needsReplay bool
}

// isConnectionEnd reports whether err is the result of a read or write after the daemon has closed the connection.
func isConnectionEnd(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// canResumeAfter reports whether the session outlasts the failure of a read or write.
func (c *Client) canResumeAfter(err error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.token != 0 && c.err == nil && isConnectionEnd(err)
}

// resumeSession continues the session with the next daemon. It runs on the reading goroutine.
func (r *eventReader) resumeSession() error {
	c := r.client
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := &replayer{client: c, paused: c.pauseSession()}
	if next.paused == nil {
		return ErrClosed
	}
	// After Close the replayer goes on in the background, because the daemon waits for it while this process runs.
	outcome := make(chan error)
	go func() {
		defer c.background.Done()
		err := next.reconnectAndReplay()
		select {
		case outcome <- err:
		case <-c.done:
			next.closeConnection()
		}
	}()
	var err error
	select {
	case err = <-outcome:
	case <-c.done:
		return ErrClosed
	}

	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		next.closeConnection()
		return ErrClosed
	}
	previous := c.connection
	if next.connection != nil {
		c.setConnection(next.connection)
	}
	if err == nil {
		r.continueSession(next)
	} else {
		c.invalidateLocks(fmt.Errorf("%w: %w", ErrClosed, err))
	}
	c.mutex.Unlock()
	// Only now: a daemon that still runs, and has closed only its output, releases the locks on this.
	_ = previous.Close()
	if err != nil {
		return ErrClosed
	}
	if c.session.OnResumed != nil {
		c.session.OnResumed()
	}
	c.mutex.Lock()
	c.output.isWriting, c.output.hasFailed = false, false
	c.mutex.Unlock()
	r.buffer, r.bufferLength = make([]byte, len(next.events)+readBufferBytes), 0
	return r.dispatchInput(copy(r.buffer, next.events))
}

// pauseSession takes the writer's role, and sorts the unanswered requests. What is not written yet counts as sent.
// It returns nil after Close.
func (c *Client) pauseSession() *pausedState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.output.isWriting && !c.output.hasFailed && c.err == nil {
		c.mutex.Unlock()
		time.Sleep(writerPollInterval)
		c.mutex.Lock()
	}
	if c.err != nil {
		return nil
	}
	c.output.isWriting, c.output.pending = true, nil
	paused := &pausedState{recordCount: c.records.length, modes: map[*Lock]Mode{}, converting: map[*Lock]bool{}}
	entries := slices.DeleteFunc(slices.Clone(c.requests.entries), func(entry *request) bool { return entry.requestType == 0 })
	slices.SortFunc(entries, func(a, b *request) int { return cmp.Compare(a.serial, b.serial) })
	heldRecordCount := c.records.usedCount
	for _, entry := range entries {
		if entry.requestType == wire.RequestLock {
			heldRecordCount--
		}
		switch {
		case !entry.isCancelable() || entry.isCanceled || entry.lock != nil && entry.lock.hasState(stateReleased):
			paused.finished = append(paused.finished, entry)
		case entry.isQueued:
			paused.queued = append(paused.queued, entry)
			if entry.lock != nil {
				paused.converting[entry.lock] = true
			}
		default:
			paused.repeated = append(paused.repeated, entry)
		}
	}
	paused.needsReplay = heldRecordCount > 0 || len(paused.queued) > 0 || len(c.releases) > 0
	paused.downgrading = map[*Lock]bool{}
	for _, entry := range c.downgrades {
		paused.downgrading[entry.lock] = true
	}
	clear(c.releases)
	clear(c.downgrades)
	c.paused = paused
	c.background.Add(1) // for the goroutine of resumeSession
	return paused
}

// preserveMode precedes a down-conversion during the pause, whose value block the replayed mode must be able to store.
func (p *pausedState) preserveMode(lock *Lock) {
	if p.modes[lock] == NoMode {
		p.modes[lock] = lock.Mode()
	}
}

// continueSession ends the pause. The caller holds both mutexes.
func (r *eventReader) continueSession(next *replayer) {
	c, paused := r.client, next.paused
	c.paused, c.session.token, c.session.mayBeRegistered = nil, next.token, c.records.usedCount > 0 || next.isResuming
	c.session.timeoutMilliseconds = next.timeoutMilliseconds
	// The grants that the previous daemon sent during a suspension are requested or replayed again.
	r.deferred, r.isSuspended = nil, c.Suspended()
	r.rings = ringPolicy{isSupported: next.version >= wire.RingVersion}
	calls := c.output.pending
	c.output.pending = nil
	// translations maps the old handles that occur in calls to the new ones.
	translations := map[uint32]uint32{}
	for call := range decodeRequests(calls) {
		translations[call.Handle] = 0
	}
	c.replaceHandles(next.handles, translations)

	c.resumeWatchers()
	for _, entry := range paused.queued {
		entry.isQueued = false // until the next daemon has sent its handles
	}
	for _, entry := range paused.repeated {
		if entry.lock != nil {
			c.appendConversion(entry)
		} else {
			c.output.pending = append(c.output.pending, c.records.getRecord(entry.recordIndex).frame...)
		}
	}
	for call := range decodeRequests(calls) {
		call.Handle = translations[call.Handle]
		c.output.append(call)
	}
	for _, entry := range paused.finished {
		if entry.requestType == wire.RequestConvert {
			c.endConversion(entry)
		}
		r.finishRequest(entry, Result{Err: getReplayOutcome(entry)})
	}
}

// getReplayOutcome returns the result of a request in pausedState.finished.
func getReplayOutcome(entry *request) error {
	switch {
	case entry.requestType == wire.RequestAdmin:
		return errDaemonRestarted
	case entry.requestType == wire.RequestConvert && entry.lock.hasState(stateReleased):
		return ErrReleased
	case entry.isCanceled:
		return context.Canceled
	}
	return nil
}

// replaceHandles gives each record its element of handles, and sets the values of translations. It also removes
// the locks that were released during the pause.
func (c *Client) replaceHandles(handles [][KindCount]uint32, translations map[uint32]uint32) {
	clear(c.notifiable)
	// The removal of the last lock can empty the table.
	for index := uint32(0); int(index) < len(handles) && index < c.records.length; index++ {
		record := c.records.getRecord(index)
		for kind, lock := range record.locks {
			if lock == nil {
				continue
			}
			handle := handles[index][kind]
			if _, isUsed := translations[record.handles[kind]]; isUsed {
				translations[record.handles[kind]] = handle
			}
			record.handles[kind] = handle
			if lock.hasState(stateReleased) {
				c.records.removeLock(lock)
				lock.updateState(stateRecorded, 0)
			} else if lock.hasState(stateNotifiable) {
				c.notifiable[handle] = lock
			}
		}
	}
	for _, confirmations := range []*map[uint32]*request{&c.releases, &c.downgrades} {
		translated := make(map[uint32]*request, len(*confirmations))
		for handle, entry := range *confirmations {
			translated[translations[handle]] = entry
		}
		*confirmations = translated
	}
}

// decodeRequests iterates over frames, which this client has encoded. A request is valid until the next.
func decodeRequests(frames []byte) func(yield func(*wire.Request) bool) {
	return func(yield func(*wire.Request) bool) {
		var message wire.Request
		for rest := frames; len(rest) > 0; {
			if rest = decodeOwnRequest(rest, &message); !yield(&message) {
				return
			}
		}
	}
}

// decodeOwnRequest decodes the first of frames, which this client has encoded.
func decodeOwnRequest(frames []byte, message *wire.Request) (rest []byte) {
	body, rest, err := wire.SplitFrame(frames, wire.MaxEventFrameLength) // The daemon reports an oversized request.
	if err = cmp.Or(err, message.Decode(body)); err != nil {
		panic(fmt.Sprintf("loftlock: decode the client's own request %x: %v", body, err))
	}
	return rest
}
