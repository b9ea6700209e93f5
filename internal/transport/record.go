package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
)

const (
	recordHeaderLength = 5
	// recordOverhead is the header, the content type and the authentication tag.
	recordOverhead = recordHeaderLength + 1 + tagLength
	// The limits of RFC 8446, sections 5.1 and 5.2.
	maxContentLength    = 1 << 14
	maxRecordBodyLength = maxContentLength + 256
	// sendRecordLength is the most content that this side puts in one record. A
	// receiver buffers a record until it is complete.
	sendRecordLength = 4000
	// maxKeyRecordCount is below the limit for AES-GCM of RFC 8446, section 5.5.
	maxKeyRecordCount = 1 << 24

	contentAlert           = 21
	contentHandshake       = 22
	contentApplicationData = 23

	handshakeHeaderLength = 4
	// The two valid KeyUpdate messages: type, length and request_update.
	keyUpdateMessage        = "\x18\x00\x00\x01\x00"
	keyUpdateRequestMessage = "\x18\x00\x00\x01\x01"
)

// The alerts of RFC 8446, section 6.
//
//nolint:errname // They are protocol constants, and keep the names of the RFC.
const (
	alertCloseNotify       tls.AlertError = 0
	alertUnexpectedMessage tls.AlertError = 10
	alertBadRecordMAC      tls.AlertError = 20
	alertRecordOverflow    tls.AlertError = 22
	alertIllegalParameter  tls.AlertError = 47
	alertDecodeError       tls.AlertError = 50
	alertUserCanceled      tls.AlertError = 90

	alertLevelWarning = 1
	alertLevelFatal   = 2
)

// The values of net.OpError.Op for an alert, as in crypto/tls.
const (
	localAlertOperation  = "local error"
	remoteAlertOperation = "remote error"
)

// recordLayer is TLS 1.3 after the handshake (RFC 8446, section 5), without I/O
// or buffers. A tls.Conn would keep its buffers at their peak size, and its
// handshake's certificates (journal/peer-connections.md).
//
// One goroutine may open records while another seals them.
type recordLayer struct {
	input, output recordCipher
	// updateRequest is 1 while the peer waits for a KeyUpdate. It is accessed atomically.
	updateRequest uint32
	// keyUpdate holds the first keyUpdateLength bytes of a fragmented KeyUpdate.
	keyUpdate       [len(keyUpdateMessage)]byte
	keyUpdateLength uint8
}

func getRecordLength(header []byte) int {
	return recordHeaderLength + int(binary.BigEndian.Uint16(header[3:]))
}

// sealRecord encrypts the contentLength bytes at record[recordHeaderLength:] in
// place and returns the record. It needs recordOverhead more bytes of capacity.
func (r *recordLayer) sealRecord(record []byte, contentLength int, contentType byte) []byte {
	record = record[:contentLength+recordOverhead]
	header, body := record[:recordHeaderLength], record[recordHeaderLength:]
	header[0], header[1], header[2] = contentApplicationData, 3, 3
	binary.BigEndian.PutUint16(header[3:], uint16(len(body)))
	body[contentLength] = contentType
	r.output.aead.Seal(body[:0], r.output.nonce[:], body[:contentLength+1], header)
	r.output.advanceSequence()
	return record
}

func (r *recordLayer) appendRecord(buffer, content []byte, contentType byte) []byte {
	buffer = slices.Grow(buffer, len(content)+recordOverhead)
	record := buffer[len(buffer):cap(buffer)]
	copy(record[recordHeaderLength:], content)
	return buffer[:len(buffer)+len(r.sealRecord(record, len(content), contentType))]
}

// appendKeyUpdate appends a KeyUpdate if one is due. Call it before each record of application data.
func (r *recordLayer) appendKeyUpdate(buffer []byte) []byte {
	if r.output.sequence < maxKeyRecordCount && atomic.LoadUint32(&r.updateRequest) == 0 {
		return buffer
	}
	atomic.StoreUint32(&r.updateRequest, 0)
	buffer = r.appendRecord(buffer, []byte(keyUpdateMessage), contentHandshake)
	r.output.updateKey()
	return buffer
}

// appendData appends the records that carry data.
func (r *recordLayer) appendData(buffer, data []byte) []byte {
	for content := range slices.Chunk(data, sendRecordLength) {
		buffer = r.appendRecord(r.appendKeyUpdate(buffer), content, contentApplicationData)
	}
	return buffer
}

// sealLastRecord returns the alert that ends a connection. cause is the error
// from openRecord, if there was one. A fatal alert of the peer gets no answer.
func (r *recordLayer) sealLastRecord(cause error) []byte {
	content := []byte{alertLevelWarning, byte(alertCloseNotify)}
	var failure *net.OpError
	var alert tls.AlertError
	if errors.As(cause, &failure) && errors.As(cause, &alert) {
		if failure.Op == remoteAlertOperation {
			return nil
		}
		content = []byte{alertLevelFatal, byte(alert)}
	}
	return r.appendRecord(nil, content, contentAlert)
}

func newLocalAlert(alert tls.AlertError) error {
	return &net.OpError{Op: localAlertOperation, Err: alert}
}

// openRecord decrypts the first record of data in place and returns its
// application data, if any. recordLength is zero if the record is incomplete.
// Every error is final, and io.EOF is the peer's orderly end.
func (r *recordLayer) openRecord(data []byte) (content []byte, recordLength int, err error) {
	if len(data) < recordHeaderLength {
		return nil, 0, nil
	}
	switch recordLength = getRecordLength(data); {
	case data[0] != contentApplicationData:
		return nil, 0, newLocalAlert(alertUnexpectedMessage)
	case recordLength > recordHeaderLength+maxRecordBodyLength:
		return nil, 0, newLocalAlert(alertRecordOverflow)
	case len(data) < recordLength:
		return nil, 0, nil
	}
	body := data[recordHeaderLength:recordLength]
	if content, err = r.input.aead.Open(body[:0], r.input.nonce[:], body, data[:recordHeaderLength]); err != nil {
		return nil, 0, newLocalAlert(alertBadRecordMAC)
	}
	r.input.advanceSequence()
	if len(content) > maxContentLength+1 {
		return nil, 0, newLocalAlert(alertRecordOverflow)
	}
	// The content type is the last byte before the padding of zeros.
	var contentType byte
	for contentType == 0 && len(content) > 0 {
		content, contentType = content[:len(content)-1], content[len(content)-1]
	}
	switch {
	case contentType == contentHandshake:
		return nil, recordLength, r.receiveKeyUpdate(content)
	case contentType == contentApplicationData && r.keyUpdateLength == 0:
		return content, recordLength, nil
	case contentType == contentAlert && r.keyUpdateLength == 0:
		return nil, recordLength, decodeAlert(content)
	}
	return nil, 0, newLocalAlert(alertUnexpectedMessage)
}

// receiveKeyUpdate processes a handshake record. KeyUpdate is the only valid
// message, since no node issues session tickets, and it must end its record.
func (r *recordLayer) receiveKeyUpdate(fragment []byte) error {
	count := copy(r.keyUpdate[r.keyUpdateLength:], fragment)
	r.keyUpdateLength += uint8(count)
	switch message := string(r.keyUpdate[:r.keyUpdateLength]); {
	case count == 0 || count < len(fragment) || message[0] != keyUpdateMessage[0]:
		return newLocalAlert(alertUnexpectedMessage)
	case len(message) < len(keyUpdateMessage):
		return nil
	case message[:handshakeHeaderLength] != keyUpdateMessage[:handshakeHeaderLength]:
		return newLocalAlert(alertDecodeError)
	case message == keyUpdateRequestMessage:
		atomic.StoreUint32(&r.updateRequest, 1)
	case message != keyUpdateMessage:
		return newLocalAlert(alertIllegalParameter)
	}
	r.keyUpdateLength = 0
	r.input.updateKey()
	return nil
}

func decodeAlert(content []byte) error {
	if len(content) != 2 {
		return newLocalAlert(alertDecodeError)
	}
	switch alert := tls.AlertError(content[1]); alert {
	case alertCloseNotify:
		return io.EOF
	case alertUserCanceled: // close_notify follows
		return nil
	default:
		return &net.OpError{Op: remoteAlertOperation, Err: alert}
	}
}
