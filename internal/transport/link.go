package transport

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/eventloop"
)

const (
	// maxSendLength is the most that one peer is sent in one loop iteration. It
	// bounds the backlog of a connection whose socket is full.
	maxSendLength = 32 * sendRecordLength
	// minOutputLength is the smallest buffer that Endpoint.ReadOutput is given.
	minOutputLength = 64
	// minStableAge is the age from which a broken connection is redialed without backoff.
	minStableAge = time.Second
)

// link is an established lock connection in the event loop.
type link struct {
	mesh       *Mesh
	peer       *peer
	conn       *Conn
	connection *eventloop.Connection
	startTime  time.Time
}

func (m *Mesh) newLink(detached *detachedConn) (*link, error) {
	created := &link{mesh: m, conn: detached.Conn, startTime: time.Now()}
	connection, err := m.options.Loop.Attach(detached.descriptor, created, eventloop.Options{ReadLength: eventloop.MaxReadLength})
	created.connection, detached.records.connection = connection, connection
	return created, err
}

// HandleInput implements eventloop.Handler.
func (l *link) HandleInput(data []byte) (consumedLength int) {
	plaintext := l.mesh.plaintext
	for {
		plaintextLength, recordLength, err := l.conn.decryptRecord(plaintext, data[consumedLength:])
		if err == nil && plaintextLength > 0 {
			err = l.mesh.endpoint.Receive(l.peer.member.ID, plaintext[:plaintextLength])
		}
		if err != nil {
			l.mesh.options.Logger.Warn("invalid data on a lock connection", "peer", l.peer.member.Node, "error", err)
			l.HandleClose(err)
			return 0
		}
		if recordLength == 0 {
			return consumedLength
		}
		consumedLength += recordLength
	}
}

// HandleWritable implements eventloop.Handler.
func (l *link) HandleWritable() { l.mesh.markReady(l.peer) }

// HandleClose implements eventloop.Handler.
func (l *link) HandleClose(err error) {
	l.mesh.options.Logger.Debug("lock connection closed", "peer", l.peer.member.Node, "error", err)
	l.mesh.closeLink(l.peer)
	if time.Since(l.startTime) >= minStableAge {
		l.peer.failureCount = 0
	}
	l.mesh.scheduleRedial(l.peer)
}

// sendOutput encrypts the endpoint's output, and continues in a later iteration
// if the socket is full or there is more than maxSendLength.
func (l *link) sendOutput() {
	buffer := l.mesh.plaintext[:sendRecordLength]
	for sentLength := 0; sentLength < maxSendLength && !l.connection.IsBlocked(); {
		length, hasMore := 0, true
		for hasMore && length <= len(buffer)-minOutputLength {
			count := l.mesh.endpoint.ReadOutput(l.peer.member.ID, buffer[length:])
			length, hasMore = length+count, count > 0
		}
		if length > 0 {
			if _, err := l.conn.Write(buffer[:length]); err != nil {
				l.HandleClose(err)
				return
			}
		}
		if !hasMore {
			return
		}
		sentLength += length
	}
	l.connection.NotifyWritable()
}
