package transport

import (
	"cmp"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

const (
	// sendRecordLength is the most data in one TLS record. crypto/tls keeps, for each
	// connection, a buffer for the largest record that it has received.
	sendRecordLength = 3500
	// maxKeyUsageBytes is below AES-GCM's limit for one key (RFC 8446, section 5.5). crypto/tls
	// never starts a key update, so a connection that has sent this much is replaced.
	maxKeyUsageBytes = 1 << 38
	// recordUsageBytes counts a record's partial block and its authentication tag.
	recordUsageBytes = 32
	// maxSendLength is the most that one peer is sent in one loop iteration. It
	// bounds the backlog of a connection whose socket is full.
	maxSendLength = 9 * sendRecordLength
	// minOutputLength is the smallest buffer that Endpoint.ReadOutput is given.
	minOutputLength = 64
	// minStableAge is the age from which a broken connection is redialed without backoff.
	minStableAge = time.Second
)

// link is an established lock connection in the event loop.
type link struct {
	loopPhase
	mesh          *Mesh
	peer          *peer
	plaintext     io.ReadWriter
	records       *recordCounter
	keyUsageBytes int64
	startTime     time.Time
	// isUsed is set if the link has carried data since idleTimer was started.
	isUsed    bool
	idleTimer *time.Timer
}

func (m *Mesh) newLink(detached *detachedConn) (*link, error) {
	created := &link{mesh: m, plaintext: detached.plaintext, records: &detached.stream.records, startTime: time.Now()}
	detached.stream.phase = &created.loopPhase
	options := eventloop.Options{ReadLength: eventloop.MaxReadLength}
	connection, err := m.options.Loop.Attach(detached.descriptor, created, options)
	created.connection = connection
	return created, err
}

// HandleInput implements eventloop.Handler.
func (l *link) HandleInput(data []byte) (consumedLength int) {
	l.input, l.isUsed = data, l.isUsed || len(data) > 0
	var err error
	for err == nil && (len(l.input) > 0 || l.records.completeCount > 0) {
		var length int
		length, err = l.plaintext.Read(l.mesh.recordBuffer[:])
		if length < len(l.mesh.recordBuffer) { // Otherwise the record may have more.
			l.records.completeCount--
		}
		if length > 0 {
			err = cmp.Or(l.mesh.endpoint.Receive(l.peer.member.ID, l.mesh.recordBuffer[:length]), err)
		}
	}
	if errors.Is(err, syscall.EAGAIN) {
		l.records.completeCount = 0
	} else if err != nil {
		if !errors.Is(err, io.EOF) {
			l.mesh.options.Logger.Warn("invalid data on a lock connection", "peer", l.peer.member.Node, "error", err)
		}
		l.HandleClose(err)
	}
	return len(data)
}

// HandleWritable implements eventloop.Handler.
func (l *link) HandleWritable() { l.mesh.markReady(l.peer) }

// HandleClose implements eventloop.Handler.
func (l *link) HandleClose(err error) {
	l.mesh.options.Logger.Debug("lock connection closed", "peer", l.peer.member.Node, "error", err)
	l.mesh.closeLink(l.peer)
	l.peer.noteConnectionError(err)
	if time.Since(l.startTime) >= minStableAge {
		l.peer.failureCount = 0
	}
	l.mesh.scheduleRedial(l.peer)
}

// scheduleIdleCheck closes a link on demand once it has carried nothing for a whole timeout. The other side sees
// a broken connection, and redials only if it has output. Each link has its own timer, so that they close one by one.
func (l *link) scheduleIdleCheck() {
	m := l.mesh
	l.isUsed = false
	l.idleTimer = m.options.Loop.PostAfter(m.idleTimeout, func() {
		switch {
		case l.peer.link != l:
		case l.isUsed || !m.isOnDemand(l.peer) || l.peer.dial != nil || m.endpoint.HasOutput(l.peer.member.ID):
			l.scheduleIdleCheck()
		default:
			m.removePeer(l.peer)
		}
	})
}

func (l *link) sendRecord(content []byte) {
	l.isUsed = true
	l.keyUsageBytes += int64(len(content)) + recordUsageBytes
	_, _ = l.plaintext.Write(content) // It fails only after a read has failed, which closes the link.
}

// sendOutput encrypts the endpoint's output, and continues in a later iteration
// if the socket is full or there is more than maxSendLength.
func (l *link) sendOutput() {
	if l.keyUsageBytes >= maxKeyUsageBytes {
		l.HandleClose(errors.New("the connection's key has reached its usage limit"))
		return
	}
	content := l.mesh.recordBuffer[:sendRecordLength]
	sentLength, hasMore := 0, true
	for hasMore && sentLength < maxSendLength && !l.connection.IsBlocked() {
		length := 0
		for hasMore && length <= len(content)-minOutputLength {
			count := l.mesh.endpoint.ReadOutput(l.peer.member.ID, content[length:])
			length, hasMore = length+count, count > 0
		}
		if length > 0 {
			l.isLastRecord = !hasMore
			l.sendRecord(content[:length])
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
