package membership

import (
	"bytes"
	"cmp"
	"sync"
)

// maxQueuedFrames bounds the frames that wait for the dispatcher.
const maxQueuedFrames = 256

// readBuffer holds a renewal, and is small because a coordinator that lags has one for each member.
type readBuffer [1 << 10]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

type receivedFrame struct {
	conn *connection
	body []byte
}

// runReader reads conn until it ends or the poller waits for it.
func (n *network) runReader(conn *connection) {
	buffer, _ := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	var err error
	for err == nil {
		if p := n.selectPoller(conn); p != nil {
			if err = n.receiveAvailable(conn, buffer[:]); err != nil {
				break
			}
			if p.startWait(conn) == nil {
				return
			}
		}
		count, readError := conn.Read(buffer[:])
		err = cmp.Or(n.receiveBytes(conn, buffer[:count]), readError)
	}
	if !isConnectionError(err) {
		n.logClosure(conn, err)
	}
	n.dropConnection(conn)
	n.closeConnection(conn)
}

// isDirect reports whether conn bypasses the poller and the dispatcher, so that a
// voter's frames need not wait for those of all members. It requires n.mutex.
func (n *network) isDirect(conn *connection) bool {
	return conn.link.isVoter || len(n.conns) <= smallClusterSize
}

// selectPoller returns nil if the reader of conn should wait for input itself.
func (n *network) selectPoller(conn *connection) *poller {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if conn.socket == nil || n.isDirect(conn) {
		return nil
	}
	if n.poller == nil {
		n.poller, _ = startPoller(n.runReader) // A failure costs only memory.
	}
	return n.poller
}

// receiveAvailable never waits for input.
func (n *network) receiveAvailable(conn *connection, buffer []byte) error {
	for {
		count, readError := conn.pollable.ReadAvailable(buffer)
		if err := cmp.Or(n.receiveBytes(conn, buffer[:count]), readError); err != nil || count < len(buffer) {
			return err
		}
	}
}

// receiveBytes passes on the frames that data completes. If the dispatcher lags, the readers
// take turns with one frame each, so that one member's backlog does not make another seem silent.
func (n *network) receiveBytes(conn *connection, data []byte) error {
	return conn.frames.splitFrames(data, func(body []byte) error {
		n.mutex.Lock()
		// Replies take the connection on which the peer was last heard.
		conn.answerDeadline, conn.isIdle, conn.link.conn = 0, false, conn
		isDirect := n.isDirect(conn)
		n.mutex.Unlock()
		if isDirect {
			n.dispatchFrame(receivedFrame{conn: conn, body: body})
			return nil
		}
		select {
		case n.frames <- receivedFrame{conn: conn, body: bytes.Clone(body)}:
			return nil
		case <-n.runner.stopped.Done():
			return ErrClosed
		}
	})
}

func (n *network) logClosure(conn *connection, err error) {
	n.runner.config.Logger.Warn("closed a membership connection", "address", conn.link.address, "error", err)
}

func (n *network) dispatchFrame(frame receivedFrame) {
	message, err := decodeMessage(frame.body)
	if err != nil {
		n.logClosure(frame.conn, err)
		abortConnection(frame.conn)
		return
	}
	n.runner.step(func(m *Machine) { m.Receive(message) })
}
