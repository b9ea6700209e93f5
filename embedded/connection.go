package embedded

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// maxIdleBufferBytes is the largest event buffer that is kept for reuse.
const maxIdleBufferBytes = 256 << 10

// connection joins a loftlock.Client to a daemon.LocalSession. It implements the
// client's inlineConnection. The order of the mutexes is the client's, the
// daemon's, this one.
type connection struct {
	session *daemon.LocalSession
	// isReaderIdle says that Read waits, and that nothing has woken it. It is written under mutex.
	isReaderIdle atomic.Bool
	// inlineEvents collects the events of one Exchange while isInline is set.
	// The daemon's mutex guards isInline.
	inlineEvents []byte
	isInline     bool

	mutex sync.Mutex
	// events holds frames, of which Read has returned the first readOffset bytes.
	events       []byte
	readOffset   int
	readerWakeup sync.Cond
	// needsEmptyRead makes Read return without data.
	needsEmptyRead bool
	isClosed       bool
}

func openConnection(node *daemon.Daemon) (c *connection, err error) {
	c = &connection{}
	c.readerWakeup.L = &c.mutex
	c.session, err = node.OpenLocalSession(c)
	return c, err
}

// BeginSubmit implements daemon.LocalReceiver.
func (c *connection) BeginSubmit() { c.isInline = c.isReaderIdle.Load() }

// EndSubmit implements daemon.LocalReceiver.
func (c *connection) EndSubmit() { c.isInline = false }

// DeliverEvent implements daemon.LocalReceiver.
func (c *connection) DeliverEvent(event *wire.Event) {
	if c.isInline {
		c.inlineEvents = event.Append(c.inlineEvents)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.events = event.Append(c.events)
	c.signalReader()
}

func (c *connection) signalReader() {
	c.isReaderIdle.Store(false)
	c.readerWakeup.Signal()
}

// Exchange runs requests and, if the reader is idle, returns their events.
func (c *connection) Exchange(requests []byte) (events []byte, now time.Duration) {
	c.inlineEvents = resetBuffer(c.inlineEvents)
	now, _ = c.session.Submit(requests) // A daemon that has stopped sends EventFatal to Read.
	return c.inlineEvents, now
}

// WakeReader makes Read return, even without data.
func (c *connection) WakeReader() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.needsEmptyRead = true
	c.signalReader()
}

// Read implements io.Reader.
func (c *connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.events) == 0 && !c.needsEmptyRead && !c.isClosed {
		c.isReaderIdle.Store(true)
		c.readerWakeup.Wait()
	}
	if c.isClosed {
		return 0, io.EOF
	}
	length := copy(buffer, c.events[c.readOffset:])
	c.readOffset += length
	c.needsEmptyRead = false
	switch {
	case c.readOffset == len(c.events):
		c.events, c.readOffset = resetBuffer(c.events), 0
	case c.readOffset > len(c.events)/2: // The buffer may never run empty under load.
		c.events, c.readOffset = c.events[:copy(c.events, c.events[c.readOffset:])], 0
	}
	return length, nil
}

// Write fails: the client sends its requests through Exchange.
func (*connection) Write([]byte) (int, error) { return 0, errors.ErrUnsupported }

// Close releases the session's locks and ends Read.
func (c *connection) Close() error {
	err := c.session.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.signalReader()
	return err
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxIdleBufferBytes {
		return nil
	}
	return buffer[:0]
}
