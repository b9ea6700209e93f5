package libraryhelper

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// The protocol uses the machine's byte order. Its other side is clients/c/src/protocol.h. Programs ship their own copy of
// the library, so a change needs a new version beside this one.
const protocolVersion = "1"

// The descriptors that the helper inherits.
const (
	// controlDescriptor is a SOCK_SEQPACKET socket.
	controlDescriptor = 3 + iota
	// leaseDescriptor is a file with the lease deadline, which both processes map.
	leaseDescriptor
	// daemonDescriptor is the first connection to the daemon.
	daemonDescriptor
)

const (
	messageLength    = 16
	maxTextLength    = 1023
	requestLength    = 32
	maxPayloadLength = 1 << 29
	noDeadline       = time.Duration(math.MaxInt64)
)

// The control messages of the helper.
const (
	controlReady    uint32 = 1 + iota // number is the helper's clock.
	controlLost                       // value is a status, and text the reason.
	controlBlocking                   // number is a lock's ID, and value the waiter's mode.
	controlRenewed                    // The lease has changed. controlAlive answers.
	controlConnect                    // controlConnection answers.
	controlResumed                    // The last connection has replaced the session's.
)

// The control messages of the library.
const (
	controlChannel    uint32 = 16 + iota // The attached socket is the channel with the number value.
	controlCancel                        // number is a request of the channel value, counted from 1.
	controlRelease                       // number is the ID of a lock, which may be unknown.
	controlAlive                         // The host is not stopped.
	controlConnection                    // value is an errno, or else a connection to the daemon is attached.
	controlClose                         // The host has called loftlock_close.
)

// message is a control message or a reply. A reply has a status as its type, and a lock's mode and sequence number or zeros.
type message struct {
	messageType, value uint32
	number             uint64
	text               string
}

func (m message) append(buffer []byte) []byte {
	buffer = binary.NativeEndian.AppendUint32(buffer, m.messageType)
	buffer = binary.NativeEndian.AppendUint32(buffer, m.value)
	buffer = binary.NativeEndian.AppendUint64(buffer, m.number)
	if len(m.text) > maxTextLength { // The cause is at the end, after the names.
		const keptLength = (maxTextLength - len("...")) / 2
		m.text = strings.ToValidUTF8(m.text[:keptLength]+"..."+m.text[len(m.text)-keptLength:], "")
	}
	return append(buffer, m.text...)
}

func decodeMessage(data []byte) message {
	order := binary.NativeEndian
	return message{messageType: order.Uint32(data), value: order.Uint32(data[4:]), number: order.Uint64(data[8:])}
}

// The operations of a request.
const (
	operationLock uint8 = 1 + iota
	operationConvert
	operationUnlock
	operationCheckPaths
)

// The flags of a request.
const (
	flagNotify     = 0x1
	flagTree       = 0x2
	flagEnforce    = 0x4
	flagPath       = 0x100
	flagSet        = 0x200
	flagTry        = 0x400
	flagCancelable = 0x800
	// flagSpinTimedOut says that the host's spin for the channel's previous reply has timed out.
	flagSpinTimedOut = 0x1000
)

// replySpin is added to a reply's status if the host is to spin for the channel's next reply.
const replySpin = 0x100

// request is a call on a channel.
type request struct {
	payloadLength uint32
	operation     uint8
	mode          loftlock.Mode // of a conversion
	flags         uint16
	lockID        uint64
	deadline      time.Duration // a boot time
	owner         uint32
	kind          loftlock.Kind
	labelCount    uint16
	// payload has the lockspace, the labels, and each member's mode byte and name. A zero byte ends each.
	payload string
}

func decodeRequest(data []byte) request {
	order := binary.NativeEndian
	return request{
		payloadLength: order.Uint32(data), operation: data[4], mode: decodeMode(data[5]), flags: order.Uint16(data[6:]),
		lockID: order.Uint64(data[8:]), deadline: time.Duration(order.Uint64(data[16:])), owner: order.Uint32(data[24:]),
		kind: loftlock.Kind(order.Uint16(data[28:])), labelCount: order.Uint16(data[30:]),
	}
}

// decodeMode converts a loftlock_mode, whose numbers start at 1.
func decodeMode(number byte) loftlock.Mode { return loftlock.NL + loftlock.Mode(number) - 1 }

func encodeMode(mode loftlock.Mode) uint32 { return uint32(mode-loftlock.NL) + 1 }

func (r *request) hasFlag(flag uint16) bool { return r.flags&flag != 0 }

// decodePayload returns at least one member, or an error.
func (r *request) decodePayload() (members []pathlock.Member, labels loftlock.Labels, err error) {
	lockspace, rest, _ := strings.Cut(r.payload, "\x00")
	if r.labelCount > 0 {
		assignments := make([]string, r.labelCount)
		for index := range assignments {
			assignments[index], rest, _ = strings.Cut(rest, "\x00")
		}
		if labels, err = wire.ParseLabels("a label", assignments); err != nil {
			return nil, "", fmt.Errorf("%w: %w", loftlock.ErrInvalid, err)
		}
	}
	members = make([]pathlock.Member, strings.Count(rest, "\x00"))
	for index := range members {
		var member string
		if member, rest, _ = strings.Cut(rest, "\x00"); member == "" {
			return nil, "", fmt.Errorf("%w: member %d has no mode", loftlock.ErrInvalid, index)
		}
		members[index] = pathlock.Member{File: loftlock.File{Lockspace: lockspace, Path: member[1:]}, Kind: r.kind, Mode: decodeMode(member[0])}
	}
	return members, labels, session.CheckSetSize(len(members))
}

// The values of loftlock_status.
const (
	statusOK uint32 = iota
	statusWouldBlock
	statusTimeout
	statusCanceled
	statusDeadlock
	_ // Only the library reports a suspension
	statusLost
	statusPathChanged
	_ // and a fork.
	statusMemoryLimit
	statusUnavailable
	statusStorage
	statusInvalid
	statusSystem
)

// errorStatuses is searched in order, since an error may wrap several causes.
var errorStatuses = []struct {
	cause  error
	status uint32
}{
	{loftlock.ErrLockLost, statusLost}, {loftlock.ErrClosed, statusLost},
	{context.DeadlineExceeded, statusTimeout}, {context.Canceled, statusCanceled},
	{loftlock.ErrWouldBlock, statusWouldBlock}, {loftlock.ErrDeadlock, statusDeadlock},
	{loftlock.ErrInvalid, statusInvalid}, {loftlock.ErrConversionPending, statusInvalid},
	{loftlock.ErrUnavailable, statusUnavailable}, {loftlock.ErrDenied, statusUnavailable},
	{pathlock.ErrFlush, statusStorage}, {pathlock.ErrPathChanged, statusPathChanged},
}

func newReply(err error) message {
	if err == nil {
		return message{messageType: statusOK}
	} else if _, isRefusal := errors.AsType[*loftlock.MemoryLimitError](err); isRefusal {
		return message{messageType: statusMemoryLimit, text: err.Error()}
	}
	for _, entry := range errorStatuses {
		if errors.Is(err, entry.cause) {
			return message{messageType: entry.status, text: err.Error()}
		}
	}
	return message{messageType: statusStorage, text: err.Error()} // The other errors are those of paths.
}
