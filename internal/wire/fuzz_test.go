package wire

import (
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
	{Type: RequestRings},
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
	{Type: EventRings},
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
