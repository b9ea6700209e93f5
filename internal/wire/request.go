package wire

import (
	"encoding/binary"
	"math"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// RequestType is the first byte of a frame from a client.
type RequestType uint8

// The request types, each with the Request fields that it carries.
const (
	// RequestHello (MinVersion, MaxVersion) is the first frame. EventWelcome or
	// EventFatal answers it. A client may send further requests without waiting.
	RequestHello RequestType = iota + 1
	// RequestLock (ID, Flags, Owner, Modes, Range, Lockspace, Name) asks for the kinds
	// of one file whose mode is not NoMode. Exactly one EventGranted or
	// EventFailed answers it.
	RequestLock
	// RequestConvert (ID, Handle, Flags, Mode) asks for a mode that the held
	// mode does not cover. Exactly one EventGranted or EventFailed answers it.
	RequestConvert
	// RequestDowngrade (Handle, Flags, Mode, Value) weakens a lock to a mode
	// that the held mode covers. The lock must have no unanswered conversion.
	// With FlagAcknowledge, EventDowngraded follows once the master has applied
	// every downgrade received so far, unless the lock is released first.
	RequestDowngrade
	// RequestUnlock (Handle, Flags, Value) releases a lock and fails its pending
	// conversion with StatusCanceled. With FlagAcknowledge, EventReleased
	// follows once the master has applied it. A later EventGranted may reuse Handle.
	RequestUnlock
	// RequestCancel (ID) withdraws a lock or conversion request. It has no
	// answer of its own: the request still gets its one answer.
	RequestCancel
	// RequestAdmin (ID, Payload) carries an AdminRequest as JSON. EventAdmin or
	// EventFailed answers it.
	RequestAdmin
	// RequestResume (Token) continues the session of the node's previous daemon that had
	// this token. EventResuming or EventFatal answers it.
	RequestResume
	// RequestEndReplay says that each held lock's replay has been granted, and each waiting request's has been sent.
	RequestEndReplay
	// RequestRings asks for shared-memory rings. EventRings answers it.
	RequestRings
)

// Flags modifies a request. It is encoded as an unsigned varint, so the first seven flags take one byte.
type Flags uint16

// The request flags. FlagNotify, FlagNotifyTry, FlagValue and FlagReclaimable
// are set by RequestLock and last as long as the lock.
const (
	FlagTry             Flags = 1 << iota // fail with StatusWouldBlock instead of waiting
	FlagNotify                            // send EventBlocking when the lock blocks a waiter
	FlagValue                             // return the value block with each grant
	FlagReclaimable                       // send EventReclaim under memory pressure
	FlagReportQueued                      // send EventQueued when the request has a ticket
	FlagAcknowledge                       // confirm an unlock or downgrade; a conversion between PR and CW stays PW until a downgrade
	FlagInvalidate                        // a PW or EX holder's unlock or downgrade invalidates the value block
	FlagAllowDelegation                   // a shared lock may have the same sequence number as compatible ones
	FlagNotifyTry                         // send EventContended when the lock fails another request's FlagTry
	FlagIgnoreWaiters                     // with FlagTry, only granted locks can make the request fail
	flagRange                             // the frame has a range; Request.Flags never has this flag
	flagReplay                            // the same for a replay
	flagValuesConfirmed                   // stands for Replay.AreValuesConfirmed
	flagLabels                            // the frame has labels
)

// Replay is what a client knows of a lock or request of the node's previous daemon.
type Replay struct {
	// Ticket and Kind are those of a waiting request's last EventQueued. Ticket is zero for held locks.
	Ticket uint64
	Kind   resource.Kind
	// IsConverting says that the replay of a conversion with a ticket will follow that of this one held lock.
	IsConverting bool
	// AreValuesConfirmed says that the previous daemon has confirmed each change of a value block by these held locks.
	AreValuesConfirmed bool
	// Handles holds the previous daemon's handles by kind, and Sequences the sequence numbers of held locks.
	Handles   [resource.KindCount]uint32
	Sequences [resource.KindCount]uint64
}

func appendReplay(buffer []byte, replay *Replay) []byte {
	buffer = append(appendUint64(buffer, replay.Ticket), byte(replay.Kind), 0)
	if replay.IsConverting {
		buffer[len(buffer)-1] = 1
	}
	for kind, handle := range replay.Handles {
		buffer = appendUint64(appendUint32(buffer, handle), replay.Sequences[kind])
	}
	return buffer
}

// readReplay overwrites replay, unless that is nil.
func (r *Reader) readReplay(replay *Replay) *Replay {
	if replay == nil {
		replay = new(Replay)
	}
	*replay = Replay{Ticket: r.ReadUint64(), Kind: resource.Kind(r.ReadUint8())}
	isConverting := r.ReadUint8()
	r.Require(replay.Kind.IsValid() && isConverting <= 1)
	replay.IsConverting = isConverting == 1
	for kind := range replay.Handles {
		replay.Handles[kind], replay.Sequences[kind] = r.ReadUint32(), r.ReadUint64()
	}
	return replay
}

// appendOptions appends the flags of a lock or conversion, and the fields that they announce.
func (r *Request) appendOptions(buffer []byte) []byte {
	flags := r.Flags
	if r.Range != nil {
		flags |= flagRange
	}
	if len(r.Labels) > 0 {
		flags |= flagLabels
	}
	if r.Replay != nil {
		if flags |= flagReplay; r.Replay.AreValuesConfirmed {
			flags |= flagValuesConfirmed
		}
	}
	if buffer = appendFlags(buffer, flags); r.Range != nil {
		buffer = AppendRange(buffer, r.Range)
	}
	if len(r.Labels) > 0 {
		buffer = append(append(buffer, byte(len(r.Labels))), r.Labels...)
	}
	if r.Replay != nil {
		buffer = appendReplay(buffer, r.Replay)
	}
	return buffer
}

func (r *Request) readOptions(reader *Reader, spareReplay *Replay) {
	flags := reader.readFlags()
	if r.Flags = flags &^ (flagRange | flagReplay | flagValuesConfirmed | flagLabels); flags&flagRange != 0 {
		r.Range = reader.ReadRange()
	}
	if flags&flagLabels != 0 {
		r.Labels = reader.ReadBytes(int(reader.ReadUint8()))
		reader.Require(len(r.Labels) > 0)
	}
	if flags&flagReplay != 0 {
		r.Replay = reader.readReplay(spareReplay)
		r.Replay.AreValuesConfirmed = flags&flagValuesConfirmed != 0
	}
}

func appendFlags(buffer []byte, flags Flags) []byte {
	return binary.AppendUvarint(buffer, uint64(flags))
}

func (r *Reader) readFlags() Flags {
	if offset := r.offset; offset < len(r.data) && r.data[offset] < 0x80 {
		r.offset++
		return Flags(r.data[offset])
	}
	flags := r.ReadUvarint()
	r.Require(flags <= math.MaxUint16)
	return Flags(flags)
}

// AppendRange appends a range without its session.
func AppendRange(buffer []byte, appended *resource.Range) []byte {
	order := binary.LittleEndian
	return appendUint32(order.AppendUint64(order.AppendUint64(buffer, appended.Start), appended.Last), appended.Owner)
}

// ReadRange reads what AppendRange has appended.
func (r *Reader) ReadRange() *resource.Range {
	return &resource.Range{Start: r.ReadUint64(), Last: r.ReadUint64(), Owner: r.ReadUint32()}
}

// Request is one decoded frame from a client.
type Request struct {
	Type  RequestType
	Flags Flags
	Mode  resource.Mode
	Modes [resource.KindCount]resource.Mode
	// ID is chosen by the client and is unique among its unanswered requests.
	ID uint32
	// Handle is the daemon's name for a granted lock.
	Handle uint32
	// Owner names a thread of control of this connection for deadlock
	// detection. Zero opts out.
	Owner                  uint32
	MinVersion, MaxVersion uint16
	Lockspace, Name        []byte
	// Parse is not encoded. The engine keeps its parse of Lockspace and Name here, so a change of either must clear it.
	Parse resource.Parse
	// Range, if not nil, makes a RequestLock ask for those bytes of one kind, in PR or EX.
	Range *resource.Range
	// Labels holds the text of the Labels of a RequestLock.
	Labels []byte
	// Replay, if not nil, makes a RequestLock or RequestConvert take over what the previous daemon had.
	// The next Decode may overwrite it.
	Replay *Replay
	Token  uint64
	// Value is the value block to store, or nil. Only a PW or EX holder may set it.
	Value   *resource.Value
	Payload []byte
}

// Append appends the request to buffer as one frame.
func (r *Request) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0, byte(r.Type))
	switch r.Type {
	case RequestHello:
		buffer = appendUint16(appendUint16(buffer, r.MinVersion), r.MaxVersion)
	case RequestLock:
		buffer = r.appendOptions(appendUint32(appendUint32(buffer, r.ID), r.Owner))
		buffer = append(buffer, byte(r.Modes[0]), byte(r.Modes[1]), byte(r.Modes[2]), byte(len(r.Lockspace)))
		buffer = append(append(buffer, r.Lockspace...), r.Name...)
	case RequestConvert:
		buffer = append(r.appendOptions(appendUint32(appendUint32(buffer, r.ID), r.Handle)), byte(r.Mode))
	case RequestDowngrade:
		buffer = appendValue(append(appendFlags(appendUint32(buffer, r.Handle), r.Flags), byte(r.Mode)), r.Value)
	case RequestUnlock:
		buffer = appendValue(appendFlags(appendUint32(buffer, r.Handle), r.Flags), r.Value)
	case RequestCancel:
		buffer = appendUint32(buffer, r.ID)
	case RequestAdmin:
		buffer = append(appendUint32(buffer, r.ID), r.Payload...)
	case RequestResume:
		buffer = appendUint64(buffer, r.Token)
	case RequestEndReplay, RequestRings:
	}
	return finishFrame(buffer, start)
}

// Decode fills r from a frame body. It checks the layout only; the engine
// checks modes, names and handles.
func (r *Request) Decode(body []byte) error {
	reader, spareReplay := NewReader(body), r.Replay
	*r = Request{}
	r.Type = RequestType(reader.ReadUint8())
	switch r.Type {
	case RequestHello:
		r.MinVersion, r.MaxVersion = reader.ReadUint16(), reader.ReadUint16()
		reader.ReadBytes(reader.Len()) // later versions may append fields
	case RequestLock:
		r.ID, r.Owner = reader.ReadUint32(), reader.ReadUint32()
		r.readOptions(&reader, spareReplay)
		for kind := range r.Modes {
			r.Modes[kind] = resource.Mode(reader.ReadUint8())
		}
		r.Lockspace = reader.ReadBytes(int(reader.ReadUint8()))
		r.Name = reader.ReadBytes(reader.Len())
	case RequestConvert:
		r.ID, r.Handle = reader.ReadUint32(), reader.ReadUint32()
		r.readOptions(&reader, spareReplay)
		r.Mode = resource.Mode(reader.ReadUint8())
	case RequestDowngrade:
		r.Handle, r.Flags, r.Mode = reader.ReadUint32(), reader.readFlags(), resource.Mode(reader.ReadUint8())
		r.Value = reader.readValue()
	case RequestUnlock:
		r.Handle, r.Flags, r.Value = reader.ReadUint32(), reader.readFlags(), reader.readValue()
	case RequestCancel:
		r.ID = reader.ReadUint32()
	case RequestAdmin:
		r.ID = reader.ReadUint32()
		r.Payload = reader.ReadBytes(reader.Len())
	case RequestResume:
		r.Token = reader.ReadUint64()
	case RequestEndReplay, RequestRings:
	default:
		reader.Require(false)
	}
	return checkFrameEnd(&reader)
}
