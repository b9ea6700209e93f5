package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

var testValue = &resource.Value{1, 2, resource.ValueSize - 1: 3}

var testRequests = []Request{
	{Type: RequestHello, MinVersion: 1, MaxVersion: 2},
	{Type: RequestLock, ID: 1, Owner: 2, Flags: FlagTry, Modes: [3]resource.Mode{resource.PR, resource.NoMode, resource.EX}, Lockspace: []byte("space"), Name: []byte("name")},
	{Type: RequestConvert, ID: 1, Handle: 2, Flags: FlagTry, Mode: resource.EX},
	{Type: RequestDowngrade, Handle: 2, Flags: FlagAcknowledge, Mode: resource.CR, Value: testValue},
	{Type: RequestUnlock, Handle: 2, Flags: FlagInvalidate},
	{Type: RequestCancel, ID: 1},
	{Type: RequestAdmin, ID: 1, Payload: []byte("{}")},
}

var testEvents = []Event{
	{Type: EventWelcome, Version: 1, Node: 2, LeaseDeadline: 3},
	{Type: EventGranted, ID: 1, Path: PathRemote, GrantCount: 2, Grants: [3]Grant{{2, 3, testValue}, {4, 1 << 62, nil}}},
	{Type: EventFailed, ID: 1, Status: StatusMemoryLimit, RetryMilliseconds: 2, Payload: []byte("reason")},
	{Type: EventQueued, ID: 1, Kind: resource.Open, Ticket: 2},
	{Type: EventDowngraded, Handle: 1, Mode: resource.PR},
	{Type: EventReleased, Handle: 1},
	{Type: EventBlocking, Handle: 1, Mode: resource.EX},
	{Type: EventReclaim, Handle: 1},
	{Type: EventLease, LeaseDeadline: 1},
	{Type: EventAdmin, ID: 1, Payload: []byte("{}")},
	{Type: EventMembership, Payload: []byte("{}")},
	{Type: EventFatal, Payload: []byte("reason")},
}

type frame[T any] interface {
	*T
	Append([]byte) []byte
	Decode([]byte) error
}

func checkRoundTrip[T any, P frame[T]](t *testing.T, original T) {
	t.Helper()
	var decoded T
	body, rest, err := SplitFrame(P(&original).Append(nil), MaxEventFrameLength)
	if err = errors.Join(err, P(&decoded).Decode(body)); err != nil || len(rest) != 0 || !reflect.DeepEqual(decoded, original) {
		t.Errorf("%+v decodes as %+v with %d more bytes: %v", original, decoded, len(rest), err)
	}
}

// fuzzFrames requires each body to be rejected as malformed or to survive a round trip.
func fuzzFrames[T any, P frame[T]](f *testing.F, samples []T) {
	f.Helper()
	for _, sample := range samples {
		body := P(&sample).Append(nil)[FrameHeaderLength:]
		f.Add(body)
		f.Add(body[:len(body)/2])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var decoded T
		if err := P(&decoded).Decode(body); err == nil {
			checkRoundTrip[T, P](t, decoded)
		} else if !errors.Is(err, ErrMalformed) {
			t.Errorf("error %v does not wrap ErrMalformed", err)
		}
	})
}

func FuzzRequest(f *testing.F) { fuzzFrames(f, testRequests) }
func FuzzEvent(f *testing.F)   { fuzzFrames(f, testEvents) }

func TestClientFramesRoundTrip(t *testing.T) {
	for _, request := range testRequests {
		checkRoundTrip(t, request)
	}
	for _, event := range testEvents {
		checkRoundTrip(t, event)
	}
}

func TestSplitFrame(t *testing.T) {
	for input, expected := range map[string]struct {
		body, rest string
		isInvalid  bool
	}{
		"\x02\x00\x00":        {rest: "\x02\x00\x00"},
		"\x02\x00\x00\x00a":   {rest: "\x02\x00\x00\x00a"},
		"\x02\x00\x00\x00abc": {body: "ab", rest: "c"},
		"\x00\x00\x00\x00":    {isInvalid: true},
		"\x03\x00\x00\x00":    {isInvalid: true},
		"\xff\xff\xff\xff":    {isInvalid: true},
	} {
		body, rest, err := SplitFrame([]byte(input), 2)
		if errors.Is(err, ErrMalformed) != expected.isInvalid || err == nil && (string(body) != expected.body || string(rest) != expected.rest) {
			t.Errorf("%q splits into %q and %q: %v", input, body, rest, err)
		}
	}
}

// encodePeerMessages returns one message of each type, with every field set.
func encodePeerMessages() (messages [][]byte) {
	message := Message{
		Flags: PeerTry, Code: 1, Mode: resource.PR, RequestedMode: resource.NoMode, Kind: resource.Open, File: 999, Member: 2,
		Reference: Reference{3, 4}, LockID: 5, Token: 6, Epoch: 7, Count: 8, Stamp: 9, Value: testValue,
		ItemCount: 2, Items: [3]Item{{10, resource.Meta, resource.EX}, {11, resource.Open, resource.CR}}, Payload: []byte("payload"),
	}
	message.Key, _ = resource.AppendGroupKey(nil, nil, []byte("name"), resource.DefaultGroupDigits)
	for message.Type = 1; int(message.Type) < len(layouts); message.Type++ {
		messages = append(messages, message.Append(nil))
	}
	return messages
}

func TestPeerMessagesRejectTruncation(t *testing.T) {
	for _, encoded := range encodePeerMessages() {
		for length := range len(encoded) + 1 {
			reader := NewReader(encoded[:length])
			if err := new(Message).Decode(&reader); (err == nil) != (length == len(encoded)) {
				t.Errorf("%d of the %d bytes of type %d: %v", length, len(encoded), encoded[0], err)
			}
		}
	}
}

// FuzzPeerMessage requires each accepted message to encode as the bytes that it was read from.
func FuzzPeerMessage(f *testing.F) {
	for _, encoded := range encodePeerMessages() {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var message Message
		if reader := NewReader(data); message.Decode(&reader) == nil && !bytes.Equal(message.Append(nil), data[:len(data)-reader.Len()]) {
			t.Errorf("%+v encodes as %x", message, message.Append(nil))
		}
	})
}
