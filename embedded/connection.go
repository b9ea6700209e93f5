package embedded

import (
	"errors"
	"io"
	"sync"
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

	mutex sync.Mutex
	// events holds frames, of which Read has returned the first readOffset bytes.
	events     []byte
	readOffset int
	// spare is the buffer that Exchange returned last.
	spare []byte
	// isReaderIdle says that Read waits, and that nothing has woken it.
	isReaderIdle bool
	readerWakeup sync.Cond
	// isExchanging says that Exchange takes the events, so they do not wake Read.
	isExchanging bool
	// needsEmptyRead makes Read return without data.
	needsEmptyRead bool
	isClosed       bool
}

func openConnection(node *daemon.Daemon) (c *connection, err error) {
	c = &connection{}
	c.readerWakeup.L = &c.mutex
	c.session, err = node.OpenLocalSession(c.appendEvent)
	return c, err
}

func (c *connection) appendEvent(event *wire.Event) {
	c.mutex.Lock()
	if c.events = event.Append(c.events); !c.isExchanging {
		c.signalReader()
	}
	c.mutex.Unlock()
}

func (c *connection) signalReader() {
	c.isReaderIdle = false
	c.readerWakeup.Signal()
}

// Exchange runs requests and, if the reader is idle, returns their events.
func (c *connection) Exchange(requests []byte) (events []byte, now time.Duration) {
	c.mutex.Lock()
	c.isExchanging = c.isReaderIdle
	c.mutex.Unlock()
	now, err := c.session.Submit(requests)
	c.mutex.Lock()
	// A stopped daemon sends EventFatal, which is left to the reader.
	if c.isExchanging && c.isReaderIdle && err == nil {
		events = c.events
		c.events, c.spare = resetBuffer(c.spare), events
	} else if len(c.events) > 0 {
		c.signalReader()
	}
	c.isExchanging = false
	c.mutex.Unlock()
	return events, now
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
		c.isReaderIdle = true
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
