package wire

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// EventType is the first byte of a frame from a daemon to a client.
type EventType uint8

// The event types, each with the Event fields that it carries.
const (
	// EventWelcome (Version, Node, LeaseDeadline, Clock, Token, RetryMilliseconds) answers RequestHello.
	// RetryMilliseconds is failure_timeout, the time that the next daemon has to start.
	EventWelcome EventType = iota + 1
	// EventGranted (ID, Path, Grants) has one Grant per requested kind, in kind order.
	EventGranted
	// EventFailed (ID, Status, RetryMilliseconds, Payload) ends a request. A
	// failed conversion keeps its mode. Payload is an optional message.
	EventFailed
	// EventQueued (ID, Kind, Ticket) reports a queue position that survives faults. If Version is at least
	// ReplayVersion, Grants holds by kind the handles that a Replay of the request needs.
	EventQueued
	// EventDowngraded (Handle, Mode) confirms each RequestDowngrade to a mode that
	// covers Mode. One to a weaker mode has crossed it, and gets a later event.
	EventDowngraded
	// EventReleased (Handle) confirms RequestUnlock.
	EventReleased
	// EventBlocking (Handle, Mode) reports that the lock blocks a waiter for
	// Mode. It may be repeated.
	EventBlocking
	// EventReclaim (Handle) asks the client to release the lock if it is idle.
	EventReclaim
	// EventLease (LeaseDeadline) extends the time until which the locks are valid.
	EventLease
	// EventAdmin (ID, Payload) answers RequestAdmin with JSON.
	EventAdmin
	// EventMembership (Payload) carries a MembershipEvent as JSON.
	EventMembership
	// EventFatal (Payload) gives the reason for which the daemon closes the connection.
	EventFatal
	// EventContended (Handle, Mode) reports that the lock, which has FlagNotifyTry,
	// conflicted with a request for Mode that did not wait. It may be repeated.
	EventContended
	// EventResuming accepts RequestResume. The lease of this connection then covers the session's earlier locks.
	EventResuming
	// EventResumed follows RequestEndReplay, once all that the node's clients have not replayed is released.
	EventResumed
	// EventRings answers RequestRings. Unless the daemon refuses, the descriptor of the rings is sent with it.
	EventRings
)

// CloseConfirmation is the payload of the EventFatal that answers the end of a client's output, once the next daemon
// would no longer wait for its session. Only a session with a token gets it.
const CloseConfirmation = "the session is closed"

// Status is the reason for which a request failed.
type Status uint8

// The failure statuses.
const (
	StatusOK Status = iota
	StatusWouldBlock
	StatusDeadlock
	StatusMemoryLimit
	StatusCanceled
	StatusInvalid
	StatusDenied
	StatusUnavailable
	StatusLost // the previous daemon did not hold the replayed lock
)

// Path says how a request was served. It is a diagnostic.
type Path uint8

// The path flags. A Path of zero is an immediate grant by the node itself.
const (
	PathRemote    Path = 1 << iota // another node is the master
	PathFirstUse                   // the master had to be looked up in the directory
	PathQueued                     // the request waited for a conflicting lock
	PathForwarded                  // the lookup passed through two other nodes
)

// Grant describes one granted lock.
type Grant struct {
	Handle   uint32
	Sequence uint64
	// Value is nil if the value block is invalid or was not asked for.
	Value *resource.Value
}

// Event is one decoded frame from a daemon.
type Event struct {
	Type EventType
	// IsFencedByLease says in EventWelcome that no fence stops the processes of the node.
	IsFencedByLease   bool
	Status            Status
	Kind              resource.Kind
	Mode              resource.Mode
	GrantCount        uint8
	Path              Path
	Version           uint16
	ID                uint32
	Handle            uint32
	Node              uint32
	RetryMilliseconds uint32
	Ticket            uint64
	// Token names the session in RequestResume. It is zero if the session cannot be resumed.
	Token uint64
	// LeaseDeadline is a CLOCK_BOOTTIME reading in nanoseconds. From then on
	// the node is suspended and no lock may be used until a later EventLease.
	LeaseDeadline int64
	// Clock lets a client in another time namespace translate LeaseDeadline. It is zero in version 1.
	Clock   boottime.Sample
	Grants  [resource.KindCount]Grant
	Payload []byte
}

// Append appends the event to buffer as one frame.
func (e *Event) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0, byte(e.Type))
	switch e.Type {
	case EventWelcome:
		buffer = appendUint64(appendUint32(appendUint16(buffer, e.Version), e.Node), uint64(e.LeaseDeadline))
		if e.Version >= clockVersion {
			buffer = appendUint64(appendUint64(buffer, uint64(e.Clock.Time)), uint64(e.Clock.NamespaceOffset))
		}
		if e.Version >= ReplayVersion {
			buffer = appendUint64(buffer, e.Token)
		}
		if e.Version >= timeoutVersion {
			buffer = appendUint32(buffer, e.RetryMilliseconds)
		}
		if e.Version >= fencingVersion && e.IsFencedByLease {
			buffer = append(buffer, 1)
		} else if e.Version >= fencingVersion {
			buffer = append(buffer, 0)
		}
	case EventGranted:
		buffer = append(appendUint32(buffer, e.ID), byte(e.Path), e.GrantCount)
		for _, grant := range e.Grants[:e.GrantCount] {
			buffer = appendValue(appendUint64(appendUint32(buffer, grant.Handle), grant.Sequence), grant.Value)
		}
	case EventFailed:
		buffer = append(appendUint32(buffer, e.ID), byte(e.Status))
		buffer = append(appendUint32(buffer, e.RetryMilliseconds), e.Payload...)
	case EventQueued:
		buffer = appendUint64(append(appendUint32(buffer, e.ID), byte(e.Kind)), e.Ticket)
		for kind := 0; kind < resource.KindCount && e.Version >= ReplayVersion; kind++ {
			buffer = appendUint32(buffer, e.Grants[kind].Handle)
		}
	case EventResuming, EventResumed, EventRings:
	case EventReleased, EventReclaim:
		buffer = appendUint32(buffer, e.Handle)
	case EventDowngraded, EventBlocking, EventContended:
		buffer = append(appendUint32(buffer, e.Handle), byte(e.Mode))
	case EventLease:
		buffer = appendUint64(buffer, uint64(e.LeaseDeadline))
	case EventAdmin:
		buffer = append(appendUint32(buffer, e.ID), e.Payload...)
	case EventMembership, EventFatal:
		buffer = append(buffer, e.Payload...)
	}
	return finishFrame(buffer, start)
}

// Decode fills e from a frame body.
func (e *Event) Decode(body []byte) error {
	reader := NewReader(body)
	*e = Event{}
	e.Type = EventType(reader.ReadUint8())
	switch e.Type {
	case EventWelcome:
		e.Version, e.Node, e.LeaseDeadline = reader.ReadUint16(), reader.ReadUint32(), int64(reader.ReadUint64())
		if e.Version >= clockVersion {
			e.Clock.Time = time.Duration(reader.ReadUint64())
			e.Clock.NamespaceOffset = time.Duration(reader.ReadUint64())
		}
		if e.Version >= ReplayVersion {
			e.Token = reader.ReadUint64()
		}
		if e.Version >= timeoutVersion {
			e.RetryMilliseconds = reader.ReadUint32()
		}
		if e.Version >= fencingVersion {
			e.IsFencedByLease = reader.ReadUint8() != 0
		}
	case EventGranted:
		e.ID, e.Path, e.GrantCount = reader.ReadUint32(), Path(reader.ReadUint8()), reader.ReadUint8()
		reader.Require(e.GrantCount >= 1 && e.GrantCount <= resource.KindCount)
		for index := range min(e.GrantCount, resource.KindCount) {
			e.Grants[index] = Grant{
				Handle: reader.ReadUint32(), Sequence: reader.ReadUint64(), Value: reader.readValue(),
			}
		}
	case EventFailed:
		e.ID, e.Status, e.RetryMilliseconds = reader.ReadUint32(), Status(reader.ReadUint8()), reader.ReadUint32()
		e.Payload = reader.ReadBytes(reader.Len())
	case EventQueued:
		e.ID, e.Kind, e.Ticket = reader.ReadUint32(), resource.Kind(reader.ReadUint8()), reader.ReadUint64()
		reader.Require(e.Kind.IsValid())
		if reader.Len() > 0 {
			e.Version = ReplayVersion
			for kind := range e.Grants {
				e.Grants[kind].Handle = reader.ReadUint32()
			}
		}
	case EventResuming, EventResumed, EventRings:
	case EventReleased, EventReclaim:
		e.Handle = reader.ReadUint32()
	case EventDowngraded, EventBlocking, EventContended:
		e.Handle, e.Mode = reader.ReadUint32(), resource.Mode(reader.ReadUint8())
	case EventLease:
		e.LeaseDeadline = int64(reader.ReadUint64())
	case EventAdmin:
		e.ID = reader.ReadUint32()
		e.Payload = reader.ReadBytes(reader.Len())
	case EventMembership, EventFatal:
		e.Payload = reader.ReadBytes(reader.Len())
	default:
		reader.Require(false)
	}
	return checkFrameEnd(&reader)
}
