package history

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// RecordType says what a client did or received.
type RecordType uint8

// The record types. A client records what it sends before it sends it, and what
// it receives after it has received it, so that a recorded holding interval
// lies within the true one.
const (
	// Request asks for a new lock or a conversion to Mode. Value is the time in
	// nanoseconds by which the request is behind its schedule.
	Request RecordType = iota + 1
	// Queued carries the ticket of the lock's pending request in Value.
	Queued
	// Granted answers the pending request. Value is the sequence number.
	Granted
	// Failed answers the pending request. Tag is a Failure, and Value is the
	// retry hint of a refusal in nanoseconds.
	Failed
	// Downgrade weakens a lock to Mode.
	Downgrade
	// Release ends a lock that has no pending request.
	Release
	recordTypeLimit
)

var recordTypeNames = [recordTypeLimit]string{"", "request", "queued", "granted", "failed", "downgrade", "release"}

func (t RecordType) String() string { return recordTypeNames[t] }

// Failure is the Tag of a Failed record.
type Failure = uint8

// The reasons for which a request fails.
const (
	FailureWouldBlock Failure = iota + 1
	FailureDeadlock
	FailureRefused
	FailureCanceled
	// FailureOther is any other error. It is a lost request unless the session is lost too.
	FailureOther
)

// MaxResource is the largest resource number.
const MaxResource = 1<<60 - 1

// Record is one step in the life of one lock.
type Record struct {
	// Time is set by the Writer.
	Time time.Duration
	// Resource numbers the resource. All sessions use the same numbers, and the
	// checker needs the least memory if they are dense.
	Resource uint64
	// Lock numbers the lock within its session.
	Lock  uint64
	Value uint64
	Type  RecordType
	Mode  resource.Mode
	// Tag is the writer's own annotation, except in a Failed record.
	Tag uint8
	// AllowsDelegation marks a Request with the AllowDelegation option.
	AllowsDelegation bool
}

// ConvertMode returns the Record.Mode for a valid mode of the public client.
func ConvertMode(mode loftlock.Mode) resource.Mode { return resource.Mode(mode - loftlock.NL) }

func (r Record) String() string {
	return fmt.Sprintf("%.6f %s resource=%d lock=%d mode=%s value=%d tag=%d delegation=%t",
		r.Time.Seconds(), r.Type, r.Resource, r.Lock, r.Mode, r.Value, r.Tag, r.AllowsDelegation)
}

// maxRecordLength is the size of the type, the tag and four varints.
const maxRecordLength = 2 + 4*binary.MaxVarintLen64

// delegationBit lies between the type and the mode in a record's first byte.
const delegationBit = 1 << 3

// codec stores each field as its difference from the previous record's.
type codec struct {
	time     time.Duration
	resource uint64
	lock     uint64
	values   [recordTypeLimit]uint64
}

// encodeRecord writes record to buffer, which has room for maxRecordLength
// bytes, and returns its length.
func (c *codec) encodeRecord(buffer []byte, record *Record) int {
	buffer[0], buffer[1] = byte(record.Type)<<4|byte(record.Mode), record.Tag
	if record.AllowsDelegation {
		buffer[0] |= delegationBit
	}
	length := 2
	length += binary.PutUvarint(buffer[length:], uint64(record.Time-c.time))
	length += binary.PutVarint(buffer[length:], int64(record.Resource-c.resource))
	length += binary.PutVarint(buffer[length:], int64(record.Lock-c.lock))
	length += binary.PutVarint(buffer[length:], int64(record.Value-c.values[record.Type]))
	c.time, c.resource, c.lock, c.values[record.Type] = record.Time, record.Resource, record.Lock, record.Value
	return length
}

// decodeRecord reads the record at the start of data and returns its length,
// or zero if it is malformed.
func (c *codec) decodeRecord(data []byte, record *Record) int {
	if len(data) < 2 {
		return 0
	}
	recordType, mode := RecordType(data[0]>>4), resource.Mode(data[0]&(delegationBit-1))
	if recordType == 0 || recordType >= recordTypeLimit || !mode.IsValid() {
		return 0
	}
	var fields [4]uint64
	length := 2
	for index := range fields {
		field, fieldLength := binary.Uvarint(data[length:])
		if fieldLength <= 0 {
			return 0
		}
		fields[index], length = field, length+fieldLength
	}
	time := c.time + time.Duration(fields[0])
	c.resource += decodeZigzag(fields[1])
	if time < c.time || time > maxTime || c.resource > MaxResource {
		return 0
	}
	c.time = time
	c.lock += decodeZigzag(fields[2])
	c.values[recordType] += decodeZigzag(fields[3])
	*record = Record{
		Time: c.time, Resource: c.resource, Lock: c.lock, Value: c.values[recordType],
		Type: recordType, Mode: mode, Tag: data[1], AllowsDelegation: data[0]&delegationBit != 0,
	}
	return length
}

func decodeZigzag(field uint64) uint64 { return field>>1 ^ -(field & 1) }
