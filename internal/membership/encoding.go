package membership

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

// maxDeltaLength bounds a delta after decompression.
const maxDeltaLength = 64 << 20

// compressors holds writers, each of which takes over 1 MB.
var compressors = sync.Pool{New: func() any {
	writer, err := flate.NewWriter(nil, flate.BestSpeed)
	requireSuccess(err)
	return writer
}}

// decompressors holds readers, each of which takes 40 kB.
var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// sharedDelta is the state or the changes of an update that many members receive.
// It is encoded once, by the first writer that needs it.
type sharedDelta struct {
	update     update
	once       sync.Once
	compressed []byte
}

func (d *sharedDelta) getCompressed() []byte {
	d.once.Do(func() {
		var buffer bytes.Buffer
		writer, _ := compressors.Get().(*flate.Writer)
		defer compressors.Put(writer)
		writer.Reset(&buffer)
		_, err := writer.Write(codec.EncodeJSON(&d.update))
		requireSuccess(err)
		requireSuccess(writer.Close())
		d.compressed = buffer.Bytes()
	})
	return d.compressed
}

// isCompact reports whether m is encoded as CBOR. That holds for renewals and their answers, which are nearly all that a
// coordinator handles, and which take about a third of the time that way.
func (m *Message) isCompact() bool {
	return m.Renewal != nil || m.Update != nil && m.Update.State == nil && len(m.Update.Changes) == 0
}

// AppendTo appends the encoding of m to buffer.
func (m *Message) AppendTo(buffer []byte) []byte {
	switch u := m.Update; {
	case u != nil && u.shared != nil:
		envelope := *m
		envelope.Update = &update{Term: u.Term, Grant: u.Grant}
		return append(codec.AppendCBOR(buffer, &envelope), u.shared.getCompressed()...)
	case m.isCompact():
		return codec.AppendCBOR(buffer, m)
	}
	return codec.AppendJSON(buffer, m)
}

// DecodeMessage returns the message that AppendTo wrote to data.
func DecodeMessage(data []byte) (*Message, error) {
	message, compressed, err := decodeEnvelope(data)
	if err == nil {
		err = message.checkLength(len(data))
	}
	if err == nil && len(compressed) > 0 && message.Update != nil {
		err = message.Update.addDelta(compressed)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed membership message: %w", err)
	}
	return message, nil
}

// decodeEnvelope also returns the compressed delta, which can follow only CBOR.
func decodeEnvelope(data []byte) (message *Message, compressed []byte, err error) {
	if !codec.IsCBORMap(data) {
		message, err = codec.DecodeJSON[Message](data)
		return message, nil, err
	}
	head := data[:min(len(data), maxReportLength)]
	message, rest, err := codec.DecodeCBOR[Message](head)
	if err != nil && len(head) < len(data) {
		return nil, nil, fmt.Errorf("it has %d bytes, and the limit for its kind is %d before a delta: %w", len(data), maxReportLength, err)
	}
	compressed = data[len(head)-len(rest):]
	if err == nil && (!message.isCompact() || message.Role > view.RoleWorker || message.LogReport != nil || message.Response != nil ||
		message.Update != nil && (message.Update.State != nil || len(message.Update.Changes) > 0)) {
		err = errors.New("only a renewal or a grant of a server or worker may be encoded as CBOR")
	}
	return message, compressed, err
}

func (u *update) addDelta(compressed []byte) error {
	reader, _ := decompressors.Get().(interface {
		io.Reader
		flate.Resetter
	})
	defer decompressors.Put(reader)
	requireSuccess(reader.Reset(bytes.NewReader(compressed), nil))
	text, err := io.ReadAll(io.LimitReader(reader, maxDeltaLength))
	if err != nil {
		return err
	}
	delta, err := codec.DecodeJSON[update](text)
	if err == nil {
		u.State, u.Changes = delta.State, delta.Changes
	}
	return err
}
