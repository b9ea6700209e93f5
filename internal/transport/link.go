package transport

import (
	"errors"
	"io"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

const (
	// maxSendLength is the most that one peer is sent in one loop iteration. It
	// bounds the backlog of a connection whose socket is full.
	maxSendLength = 8 * sendRecordLength
	// minOutputLength is the smallest buffer that Endpoint.ReadOutput is given.
	minOutputLength = 64
	// minStableAge is the age from which a broken connection is redialed without backoff.
	minStableAge = time.Second
)

// link is an established lock connection in the event loop.
type link struct {
	mesh       *Mesh
	peer       *peer
	connection *eventloop.Connection
	records    recordLayer
	startTime  time.Time
}

func (m *Mesh) newLink(detached *detachedConn) (*link, error) {
	created := &link{mesh: m, records: detached.records, startTime: time.Now()}
	connection, err := m.options.Loop.Attach(detached.descriptor, created, eventloop.Options{ReadLength: eventloop.MaxReadLength})
	created.connection = connection
	return created, err
}

// HandleInput implements eventloop.Handler.
func (l *link) HandleInput(data []byte) (consumedLength int) {
	for {
		content, recordLength, err := l.records.openRecord(data[consumedLength:])
		if len(content) > 0 {
			err = l.mesh.endpoint.Receive(l.peer.member.ID, content)
		}
		if err != nil {
			if !errors.Is(err, io.EOF) {
				l.mesh.options.Logger.Warn("invalid data on a lock connection", "peer", l.peer.member.Node, "error", err)
			}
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
	l.mesh.closeLink(l.peer, err)
	if time.Since(l.startTime) >= minStableAge {
		l.peer.failureCount = 0
	}
	l.mesh.scheduleRedial(l.peer)
}

// closeConnection ends the connection with an alert. cause may be nil.
func (l *link) closeConnection(cause error) {
	l.connection.Send(l.records.sealLastRecord(cause))
	l.connection.Close()
}

// sendOutput encrypts the endpoint's output, and continues in a later iteration
// if the socket is full or there is more than maxSendLength.
func (l *link) sendOutput() {
	record := l.mesh.sendBuffer[:]
	content := record[recordHeaderLength:][:sendRecordLength]
	sentLength, hasMore := 0, true
	for hasMore && sentLength < maxSendLength && !l.connection.IsBlocked() {
		length := 0
		for hasMore && length <= len(content)-minOutputLength {
			count := l.mesh.endpoint.ReadOutput(l.peer.member.ID, content[length:])
			length, hasMore = length+count, count > 0
		}
		if length > 0 {
			if keyUpdate := l.records.appendKeyUpdate(nil); keyUpdate != nil {
				l.connection.Send(keyUpdate)
			}
			l.connection.Send(l.records.sealRecord(record, length, contentApplicationData))
		}
		sentLength += length
	}
	if hasMore {
		l.connection.NotifyWritable()
	}
	// Otherwise the buffers for all of an iteration's peers would be in use at once.
	if sentLength > sendRecordLength {
		l.connection.Flush()
	}
}
