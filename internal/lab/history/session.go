package history

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

const (
	// SessionSuffix ends the name of a session file.
	SessionSuffix = ".history"
	// EventSuffix ends the name of an event file.
	EventSuffix = ".events"

	sessionMagic = 0x3154534948464C4C // "LLFHIST1"
	// maxTime leaves room for adding a clock uncertainty without overflow.
	maxTime = 1 << 62
)

// Clock is the time base of a history. The zero value reads CLOCK_BOOTTIME,
// which all processes of one machine share exactly.
type Clock struct{ offset time.Duration }

// NewWallClock returns a clock for histories from several machines. It starts
// at the Unix time and ignores later steps of the wall clock.
func NewWallClock() Clock {
	return Clock{offset: time.Duration(time.Now().UnixNano()) - boottime.Now()}
}

// Add returns a clock that is ahead of c by offset.
func (c Clock) Add(offset time.Duration) Clock { return Clock{offset: c.offset + offset} }

// Now returns the current time.
func (c Clock) Now() time.Duration { return boottime.Now() + c.offset }

// Ending says how a session ended.
type Ending uint32

// The endings of a session.
const (
	// Killed means that the process recorded no ending.
	Killed Ending = iota
	// Closed means that the client stopped waiting for answers and closed its connection.
	Closed
	// Lost means that the client was told that its locks are lost.
	Lost
)

// Session describes one client connection.
type Session struct {
	Node   uint32
	Ending Ending
	// Start is the time at which the session file was created.
	Start time.Duration
	// ValidUntil is the last time at which the client saw that its locks were
	// valid. They were in force until then, across any pause or suspension.
	ValidUntil time.Duration
	// AliveUntil is the last time at which the client ran and was connected.
	AliveUntil time.Duration
	// ClockUncertainty bounds the difference between any two clocks of the history.
	ClockUncertainty time.Duration
	// FenceStopsClients is set if a fence kills a node's clients. Their locks
	// then stay in force until AliveUntil.
	FenceStopsClients bool
	_                 [7]byte
}

// getRetentionEnd returns the last time at which the session's locks were provably in force.
func (s *Session) getRetentionEnd() time.Duration {
	if s.FenceStopsClients {
		return max(s.ValidUntil, s.AliveUntil)
	}
	return s.ValidUntil
}

// fileHeader starts a session file, in the machine's byte order. The writer
// updates it in place.
type fileHeader struct {
	magic uint64
	// length is the offset of the end of the last complete record.
	length  int64
	session Session
}
