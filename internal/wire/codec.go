// Package wire encodes the protocol between a client and its daemon. Integers are
// little-endian. Decoders alias their input and never allocate.
package wire

import (
	"encoding/binary"
	"errors"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed message")

// Reader decodes fields from a byte slice. After the first read past the end
// or invalid field, every read returns zero and IsValid returns false.
type Reader struct {
	data    []byte
	offset  int
	invalid bool
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// IsValid reports whether every read so far succeeded.
func (r *Reader) IsValid() bool { return !r.invalid }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Require marks the input invalid unless condition holds.
func (r *Reader) Require(condition bool) {
	if !condition {
		r.offset, r.invalid = len(r.data), true
	}
}

// skipBytes advances by length bytes and reports whether they exist.
func (r *Reader) skipBytes(length int) bool {
	r.offset += length
	if r.offset > len(r.data) {
		r.offset, r.invalid = len(r.data), true
		return false
	}
	return true
}

// ReadBytes returns the next length bytes.
func (r *Reader) ReadBytes(length int) []byte {
	if start := r.offset; r.skipBytes(length) {
		return r.data[start:r.offset:r.offset]
	}
	return nil
}

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8() uint8 {
	if start := r.offset; r.skipBytes(1) {
		return r.data[start]
	}
	return 0
}

// ReadUint16 returns the next 16-bit integer.
func (r *Reader) ReadUint16() uint16 {
	if start := r.offset; r.skipBytes(2) {
		return binary.LittleEndian.Uint16(r.data[start : start+2])
	}
	return 0
}

// ReadUint32 returns the next 32-bit integer.
func (r *Reader) ReadUint32() uint32 {
	if start := r.offset; r.skipBytes(4) {
		return binary.LittleEndian.Uint32(r.data[start : start+4])
	}
	return 0
}

// ReadUint64 returns the next 64-bit integer.
func (r *Reader) ReadUint64() uint64 {
	if start := r.offset; r.skipBytes(8) {
		return binary.LittleEndian.Uint64(r.data[start : start+8])
	}
	return 0
}

// ReadUvarint returns the next integer that binary.AppendUvarint wrote in its shortest form.
func (r *Reader) ReadUvarint() uint64 {
	value, length := binary.Uvarint(r.data[r.offset:])
	r.offset += max(length, 0)
	r.Require(length == 1 || length > 1 && r.data[r.offset-1] != 0)
	return value
}

// ReadVarint returns the next integer that binary.AppendVarint wrote.
func (r *Reader) ReadVarint() int64 {
	value, length := binary.Varint(r.data[r.offset:])
	r.offset += max(length, 0)
	r.Require(length > 0)
	return value
}

// readValue returns the optional value block that appendValue wrote.
func (r *Reader) readValue() *resource.Value {
	isPresent := r.ReadUint8()
	r.Require(isPresent <= 1)
	if isPresent != 1 {
		return nil
	}
	if field := r.ReadBytes(resource.ValueSize); len(field) == resource.ValueSize {
		return (*resource.Value)(field)
	}
	return nil
}

func appendValue(buffer []byte, value *resource.Value) []byte {
	if value == nil {
		return append(buffer, 0)
	}
	return append(append(buffer, 1), value[:]...)
}

func appendUint16(buffer []byte, value uint16) []byte {
	return binary.LittleEndian.AppendUint16(buffer, value)
}

func appendUint32(buffer []byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, value)
}

func appendUint64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}
