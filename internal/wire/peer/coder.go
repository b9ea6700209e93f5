// Package peer encodes the messages between lock engines. Each message is a type
// of its own, whose Code method lists its fields once for both directions.
// docs/architecture.md shows their sequences.
//
// A message is its type (1 byte), the length of its body (2 bytes) and the body.
// Integers are little-endian. Decoding aliases the input and never allocates.
package peer

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const headerLength = 3

// Message is the constraint of all message types.
type Message[M any] interface {
	// Code passes each field to c, and returns the message with the fields that c has decoded.
	Code(c *Coder) M
}

// Coder encodes or decodes one message at a time. The zero value encodes.
type Coder struct {
	// data is the output so far, or the body of which offset bytes have been read.
	data       []byte
	offset     int
	isDecoding bool
	isInvalid  bool
}

// Encode returns the encoding of message, which the next use of c overwrites.
func Encode[M Message[M]](c *Coder, message M) []byte {
	message.Code(c)
	binary.LittleEndian.PutUint16(c.data[1:], uint16(len(c.data)-headerLength))
	return c.data
}

// Decode returns the message with the given body.
func Decode[M Message[M]](c *Coder, body []byte) (message M, isValid bool) {
	*c = Coder{data: body, isDecoding: true}
	message = message.Code(c)
	return message, !c.isInvalid && c.offset == len(body)
}

// Encoded is one message whose body is not yet decoded.
type Encoded struct {
	Type Type
	Body []byte
}

// FindMessageEnd returns the length of the first message of data, or zero if it is incomplete.
func FindMessageEnd(data []byte) int {
	if len(data) >= headerLength {
		if end := headerLength + int(order.Uint16(data[1:])); end <= len(data) {
			return end
		}
	}
	return 0
}

// Split appends the first messages of data to batch, up to its capacity, and returns it with the bytes after them.
func Split(batch []Encoded, data []byte) ([]Encoded, []byte) {
	for end := FindMessageEnd(data); end != 0 && len(batch) < cap(batch); end = FindMessageEnd(data) {
		batch, data = append(batch, Encoded{Type(data[0]), data[headerLength:end]}), data[end:]
	}
	return batch, data
}

// Peek returns the first fields of a message without checking it, as a hint for prefetching. Each message about a
// group starts with the hash, each about a lock with its LockAddress, and an Acquire continues with the file.
func (e *Encoded) Peek() (hash, lockID uint32, file uint16) {
	const lockIDOffset, fileOffset, length = 12, 16, 18
	body := e.Body
	if len(body) < length {
		var padded [length]byte
		copy(padded[:], body)
		body = padded[:]
	}
	return order.Uint32(body), order.Uint32(body[lockIDOffset:]), order.Uint16(body[fileOffset:])
}

// Router passes each message to the handler of its type.
type Router struct {
	decoder  Coder
	handlers [math.MaxUint8 + 1]func(sender view.MemberID, body []byte) bool
}

// Handle registers the handler of M.
func Handle[M Message[M]](r *Router, handle func(sender view.MemberID, message M)) {
	r.handlers[getType[M]()] = func(sender view.MemberID, body []byte) bool {
		message, isValid := Decode[M](&r.decoder, body)
		if isValid {
			handle(sender, message)
		}
		return isValid
	}
}

func getType[M Message[M]]() Type { return Type(Encode(new(Coder), *new(M))[0]) }

// RouteAll calls the handler of each message in data.
func (r *Router) RouteAll(sender view.MemberID, data []byte) error {
	for len(data) > 0 {
		end := FindMessageEnd(data)
		if end == 0 {
			return fmt.Errorf("%w: %d bytes do not start with a peer message", wire.ErrMalformed, len(data))
		}
		if handle := r.handlers[data[0]]; handle == nil || !handle(sender, data[headerLength:end]) {
			return fmt.Errorf("%w: peer message of type %d is unknown or does not match its body of %d bytes",
				wire.ErrMalformed, data[0], end-headerLength)
		}
		data = data[end:]
	}
	return nil
}

func (c *Coder) begin(messageType Type) {
	if !c.isDecoding {
		c.data = append(c.data[:0], byte(messageType), 0, 0)
	}
}

// extend returns length more bytes of the output.
func (c *Coder) extend(length int) []byte {
	start := len(c.data)
	c.data = slices.Grow(c.data, length)[:start+length]
	return c.data[start:]
}

// restart is extend for a whole message.
func (c *Coder) restart(length int) []byte {
	c.data = c.data[:0]
	return c.extend(length)
}

// require makes a decoded message invalid unless condition holds.
func (c *Coder) require(condition bool) { c.isInvalid = c.isInvalid || !condition }

// zeros stands in for the fixed-size fields that a truncated body lacks, and is the content of padding.
var zeros [MaxSealLength]byte

// readBytes returns the next length bytes. If the body is shorter, it returns at most len(zeros) zeros.
func (c *Coder) readBytes(length int) []byte {
	start := c.offset
	if start+length > len(c.data) {
		c.isInvalid = true
		return zeros[:min(length, len(zeros))]
	}
	c.offset += length
	return c.data[start:c.offset:c.offset]
}

func code8[T ~uint8](c *Coder, field *T) {
	if c.isDecoding {
		*field = T(c.readBytes(1)[0])
	} else {
		c.data = append(c.data, byte(*field))
	}
}

func code16[T ~uint16](c *Coder, field *T) {
	if c.isDecoding {
		*field = T(binary.LittleEndian.Uint16(c.readBytes(2)))
	} else {
		c.data = binary.LittleEndian.AppendUint16(c.data, uint16(*field))
	}
}

func code32[T ~uint32](c *Coder, field *T) {
	if c.isDecoding {
		*field = T(binary.LittleEndian.Uint32(c.readBytes(4)))
	} else {
		c.data = binary.LittleEndian.AppendUint32(c.data, uint32(*field))
	}
}

func code64[T ~uint64 | ~int64](c *Coder, field *T) {
	if c.isDecoding {
		*field = T(binary.LittleEndian.Uint64(c.readBytes(8)))
	} else {
		c.data = binary.LittleEndian.AppendUint64(c.data, uint64(*field))
	}
}

// codeEnum codes a field whose valid values are below count.
func codeEnum[T ~uint8](c *Coder, field *T, count T) {
	code8(c, field)
	c.require(*field < count)
}

func codeMode(c *Coder, mode *resource.Mode) { codeEnum(c, mode, resource.EX+1) }

// codeFlags codes up to eight fields as one byte.
func codeFlags(c *Coder, fields ...*bool) {
	if c.isDecoding {
		bits := c.readBytes(1)[0]
		for index, field := range fields {
			*field = bits>>index&1 != 0
		}
		return
	}
	var bits uint8
	for index, field := range fields {
		if *field {
			bits |= 1 << index
		}
	}
	c.data = append(c.data, bits)
}

func codeContent(c *Coder, field *[]byte, length int) {
	if c.isDecoding {
		*field = c.readBytes(length)
	} else {
		c.data = append(c.data, *field...)
	}
}

func codeBytes(c *Coder, field *[]byte) {
	length := uint16(len(*field))
	code16(c, &length)
	codeContent(c, field, int(length))
}

func codeKey(c *Coder, key *[]byte) {
	codeBytes(c, key)
	c.require(resource.IsGroupKey(*key))
}

func codeFile(c *Coder, file *resource.File) {
	code16(c, &file.Index)
	length := uint8(len(file.Leaf))
	code8(c, &length)
	if length != 0 {
		codeContent(c, &file.Leaf, int(length))
	}
	c.require(file.Index < resource.FileIndexLimit)
}

func codeRange(c *Coder, coded **resource.Range, isPresent bool) {
	switch {
	case !isPresent:
	case c.isDecoding:
		reader := wire.NewReader(c.readBytes(rangeLength))
		*coded = readRange(&reader)
	default:
		c.data = appendRange(c.data, *coded)
	}
}

// rangeLength is the encoded size of a range with its session.
const rangeLength = 22

func appendRange(buffer []byte, coded *resource.Range) []byte {
	return binary.LittleEndian.AppendUint16(wire.AppendRange(buffer, coded), coded.Session)
}

func readRange(reader *wire.Reader) *resource.Range {
	decoded := reader.ReadRange()
	decoded.Session = reader.ReadUint16()
	return decoded
}

func codeValue(c *Coder, value **resource.Value) {
	isPresent := *value != nil
	codeFlags(c, &isPresent)
	switch {
	case !isPresent:
	case c.isDecoding:
		*value = (*resource.Value)(c.readBytes(resource.ValueSize))
	default:
		c.data = append(c.data, (*value)[:]...)
	}
}

// codePadding makes a request as long as its answer. The credit that bounds a
// link's requests then bounds the answers too, which cannot wait for credit.
func codePadding(c *Coder, length int) {
	padding := zeros[:length]
	codeContent(c, &padding, length)
}
