package membership

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"sync"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

// deltaSeparator ends a frame's JSON object if a compressed delta follows. JSON text cannot contain it.
const deltaSeparator = 0

// maxDeltaLength bounds a delta after decompression.
const maxDeltaLength = 64 << 20

// compressors holds writers, each of which takes over 1 MB.
var compressors = sync.Pool{New: func() any {
	writer, err := flate.NewWriter(nil, flate.BestSpeed)
	requireSuccess(err)
	return writer
}}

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

// AppendTo appends the encoding of m to buffer.
func (m *Message) AppendTo(buffer []byte) []byte {
	u := m.Update
	if u == nil || u.shared == nil {
		return codec.AppendJSON(buffer, m)
	}
	envelope := *m
	envelope.Update = &update{Term: u.Term, Grant: u.Grant}
	return append(append(codec.AppendJSON(buffer, &envelope), deltaSeparator), u.shared.getCompressed()...)
}

// DecodeMessage returns the message that AppendTo wrote to data.
func DecodeMessage(data []byte) (*Message, error) {
	text, compressed, hasDelta := bytes.Cut(data, []byte{deltaSeparator})
	message, err := codec.DecodeJSON[Message](text)
	if err == nil {
		err = message.checkLength(len(data))
	}
	if err == nil && hasDelta && message.Update != nil {
		err = message.Update.addDelta(compressed)
	}
	if err != nil {
		return nil, fmt.Errorf("malformed membership message: %w", err)
	}
	return message, nil
}

func (u *update) addDelta(compressed []byte) error {
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), maxDeltaLength))
	if err != nil {
		return err
	}
	delta, err := codec.DecodeJSON[update](text)
	if err == nil {
		u.State, u.Changes = delta.State, delta.Changes
	}
	return err
}
