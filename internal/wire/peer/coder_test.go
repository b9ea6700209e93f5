package peer

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// addRoundTrip makes router store the encoding of each M that it decodes.
func addRoundTrip[M Message[M]](router *Router, encoded *[]byte) {
	Handle(router, func(_ view.MemberID, message M) { *encoded = Encode(new(Coder), message) })
}

func newRoundTripRouter(encoded *[]byte) *Router {
	router := new(Router)
	for _, add := range []func(*Router, *[]byte){
		addRoundTrip[Acquire], addRoundTrip[Update], addRoundTrip[Release], addRoundTrip[Acknowledge],
		addRoundTrip[Answer], addRoundTrip[Granted], addRoundTrip[Ticket], addRoundTrip[Blocking],
		addRoundTrip[Value], addRoundTrip[Seal], addRoundTrip[Updated], addRoundTrip[Released],
		addRoundTrip[Delegation], addRoundTrip[Recall], addRoundTrip[Recalled], addRoundTrip[Register],
		addRoundTrip[RegistrationRefused], addRoundTrip[Lookup], addRoundTrip[Forward], addRoundTrip[Create],
		addRoundTrip[Decline], addRoundTrip[Bounce], addRoundTrip[Located], addRoundTrip[Retry],
		addRoundTrip[Unmastered], addRoundTrip[NotMaster], addRoundTrip[Remove], addRoundTrip[Forget],
		addRoundTrip[Offer], addRoundTrip[Accept], addRoundTrip[Reject], addRoundTrip[Entries],
		addRoundTrip[SealCopy], addRoundTrip[TransferEnd], addRoundTrip[Commit], addRoundTrip[CommitResult],
		addRoundTrip[MigrationEnd], addRoundTrip[Abort], addRoundTrip[Mastered], addRoundTrip[Assign],
		addRoundTrip[AssignResult], addRoundTrip[Collect], addRoundTrip[KeyRequest], addRoundTrip[CollectEnd],
		addRoundTrip[Rebuilt], addRoundTrip[Arrived], addRoundTrip[Reached], addRoundTrip[Report],
		addRoundTrip[Query], addRoundTrip[QueryMaster], addRoundTrip[QueryEntry], addRoundTrip[QueryEnd],
		addRoundTrip[Describe], addRoundTrip[Description], addRoundTrip[ProbeWaiter], addRoundTrip[ProbeHolder],
		addRoundTrip[Load], addRoundTrip[RebalanceRequest], addRoundTrip[Flush],
	} {
		add(router, encoded)
	}
	return router
}

func TestEachTypeHasOneMessage(t *testing.T) {
	router := newRoundTripRouter(nil)
	for messageType := TypeAcquire; messageType < TypeCount; messageType++ {
		if router.handlers[messageType] == nil {
			t.Errorf("no message has type %d", messageType)
		}
	}
}

func TestAcquireSurvivesRoundTripAndPeek(t *testing.T) {
	expected := Acquire{Reference{7, 1 << 40}, Acquisition{
		File:      resource.NewLeafFile([]byte("scene.ma")),
		Items:     [...]Item{{11, resource.Meta, resource.PR}, {12, resource.Open, resource.EX}, {}},
		ItemCount: 2, Options: OptionValue, IsTry: true, HeadroomBits: 9,
	}}
	encoded := Encode(new(Coder), expected)
	message, _, err := Split(encoded)
	if actual, isValid := Decode[Acquire](new(Coder), message.Body); err != nil || !isValid || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%+v decodes as %+v with the error %v", expected, actual, err)
	}
	if hash, lockID, file := message.Peek(); hash != 7 || lockID != 11 || file != expected.File.Index {
		t.Errorf("Peek returns hash %d, lock %d and file %d", hash, lockID, file)
	}
	for length := range len(message.Body) {
		if _, isValid := Decode[Acquire](new(Coder), message.Body[:length]); isValid {
			t.Errorf("%d of the body's %d bytes decode", length, len(message.Body))
		}
	}
	answerLength := len(Encode(new(Coder), Answer{})) + 2*len(Encode(new(Coder), Value{Value: new(resource.Value)}))
	if len(encoded) < answerLength {
		t.Errorf("a request of %d bytes has an answer of %d", len(encoded), answerLength)
	}
}

// Whatever decodes must encode to a message that decodes to the same.
func FuzzMessages(f *testing.F) {
	for messageType := range byte(TypeCount) {
		for length := range byte(48) {
			f.Add(append([]byte{messageType, length, 0}, make([]byte, length)...))
		}
	}
	key, _ := resource.AppendGroupKey(nil, nil, []byte("name"), resource.DefaultGroupDigits)
	f.Add(Encode(new(Coder), Forward{Lookup{Key: key}, 5}))
	var encoded []byte
	router := newRoundTripRouter(&encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, _, err := Split(data); err != nil || router.Route(1, message) != nil {
			return
		}
		first := encoded
		if message, _, err := Split(first); err != nil || router.Route(1, message) != nil || !bytes.Equal(encoded, first) {
			t.Errorf("%x is encoded as %x and then as %x", data, first, encoded)
		}
	})
}
