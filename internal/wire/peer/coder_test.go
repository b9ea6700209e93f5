package peer

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// messageCase holds the checks of one message type.
type messageCase[M Message[M]] struct{}

var messageCases = []interface {
	addRoundTrip(router *Router, encoded *[]byte)
	checkEveryField(t *testing.T)
}{
	messageCase[Acquire]{}, messageCase[Update]{}, messageCase[Release]{}, messageCase[Acknowledge]{},
	messageCase[Answer]{}, messageCase[Granted]{}, messageCase[Ticket]{}, messageCase[Blocking]{},
	messageCase[Value]{}, messageCase[Seal]{}, messageCase[Updated]{}, messageCase[Released]{},
	messageCase[Delegation]{}, messageCase[DelegationRequest]{}, messageCase[Recall]{}, messageCase[Recalled]{}, messageCase[Register]{},
	messageCase[RegistrationRefused]{}, messageCase[Lookup]{}, messageCase[Forward]{}, messageCase[Create]{},
	messageCase[Decline]{}, messageCase[Bounce]{}, messageCase[Located]{}, messageCase[Retry]{},
	messageCase[Unmastered]{}, messageCase[NotMaster]{}, messageCase[Remove]{}, messageCase[Forget]{},
	messageCase[Offer]{}, messageCase[Accept]{}, messageCase[Reject]{}, messageCase[Entries]{},
	messageCase[SavedSeal]{}, messageCase[ValueBackup]{},
	messageCase[SealCopy]{}, messageCase[TransferEnd]{}, messageCase[Commit]{}, messageCase[CommitResult]{},
	messageCase[MigrationEnd]{}, messageCase[Abort]{}, messageCase[Mastered]{}, messageCase[Assign]{},
	messageCase[AssignResult]{}, messageCase[Collect]{}, messageCase[ExpediteRebuild]{}, messageCase[ExpediteCollection]{},
	messageCase[KeyRequest]{}, messageCase[CollectEnd]{}, messageCase[Reserve]{}, messageCase[Reserved]{},
	messageCase[Rebuilt]{}, messageCase[ReportRequest]{}, messageCase[ReportEnd]{}, messageCase[Report]{},
	messageCase[Query]{}, messageCase[QueryMaster]{}, messageCase[QueryEntry]{}, messageCase[QueryEnd]{},
	messageCase[Describe]{}, messageCase[Description]{}, messageCase[ProbeWaiter]{}, messageCase[ProbeHolder]{},
	messageCase[Inquiry]{}, messageCase[Superseded]{}, messageCase[Claim]{}, messageCase[Claimed]{},
	messageCase[CopyRequest]{}, messageCase[CopyEnd]{}, messageCase[EntryCopy]{}, messageCase[EntryUpdate]{}, messageCase[EntryRemoval]{},
	messageCase[Bypass]{}, messageCase[CopyCheck]{}, messageCase[EarlyUser]{},
	messageCase[Replay]{}, messageCase[Adopted]{}, messageCase[Load]{}, messageCase[RebalanceRequest]{}, messageCase[Flush]{},
	messageCase[LoanRequest]{}, messageCase[Loan]{},
}

// addRoundTrip makes router store the encoding of each M that it decodes.
func (messageCase[M]) addRoundTrip(router *Router, encoded *[]byte) {
	Handle(router, func(_ view.MemberID, message M) { *encoded = Encode(new(Coder), message) })
}

func (messageCase[M]) checkEveryField(t *testing.T) {
	t.Helper()
	var expected M
	fillFields(reflect.ValueOf(&expected).Elem(), rand.New(rand.NewPCG(1, 1)))
	body := Encode(new(Coder), expected)[headerLength:]
	if actual, isValid := Decode[M](new(Coder), body); !isValid || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%T: %+v decodes as %+v with isValid %t", expected, expected, actual, isValid)
	}
	for length := range body {
		if _, isValid := Decode[M](new(Coder), body[:length]); isValid {
			t.Errorf("%T: %d of the body's %d bytes decode", expected, length, len(body))
		}
	}
}

// fillFields sets every field of target to a valid value other than zero.
func fillFields(target reflect.Value, random *rand.Rand) {
	switch kind := target.Kind(); {
	case kind == reflect.Bool:
		target.SetBool(true)
	case kind == reflect.Uint8:
		target.SetUint(1) // valid in every enumeration
	case target.CanUint():
		target.SetUint(random.Uint64() | 1)
	case target.CanInt():
		target.SetInt(random.Int64() | 1)
	case kind == reflect.Slice:
		key, _ := resource.AppendGroupKey(nil, nil, []byte("asset"), resource.DefaultGroupDigits)
		target.SetBytes(key)
	case kind == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		fillFields(target.Elem(), random)
	case kind == reflect.Array:
		for index := range target.Len() {
			fillFields(target.Index(index), random)
		}
	default:
		for _, field := range target.Fields() {
			fillFields(field, random)
		}
	}
	// These values make the optional fields present.
	switch filled := target.Addr().Interface().(type) {
	case *resource.File:
		filled.Index = filled.Index%resource.MaxFileCount | resource.RangeIndexBit
	case *Acquisition:
		filled.ItemCount = resource.KindCount
	case *Answer:
		filled.Outcome = OutcomeRefused
	case *Collect:
		filled.PreviousGeneration = 0
	}
}

func newRoundTripRouter(encoded *[]byte) *Router {
	router := new(Router)
	for _, message := range messageCases {
		message.addRoundTrip(router, encoded)
	}
	return router
}

func TestEveryMessageKeepsItsFieldsAndRejectsTruncation(t *testing.T) {
	for _, message := range messageCases {
		message.checkEveryField(t)
	}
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
	batch, rest := Split(make([]Encoded, 0, 2), encoded)
	message := batch[0]
	if actual, isValid := Decode[Acquire](new(Coder), message.Body); len(rest) != 0 || !isValid || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%+v decodes as %+v and leaves %d bytes", expected, actual, len(rest))
	}
	if hash, lockID, file := message.Peek(); hash != 7 || lockID != 11 || file != expected.File.Index {
		t.Errorf("Peek returns hash %d, lock %d and file %d", hash, lockID, file)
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
	f.Add(Encode(new(Coder), Forward{Lookup{Key: key}, 5, 1}))
	var encoded []byte
	router := newRoundTripRouter(&encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 || router.RouteAll(1, data) != nil {
			return
		}
		first := encoded
		if router.RouteAll(1, first) != nil || !bytes.Equal(encoded, first) {
			t.Errorf("%x is encoded as %x and then as %x", data, first, encoded)
		}
	})
}

func TestBatchKeepsAReplayAndRejectsTruncation(t *testing.T) {
	expected := Replay{PreviousIDs: [...]uint32{21, 22, 0}, AreValuesConfirmed: true, Acquisition: Acquisition{
		File:      resource.NewLeafFile([]byte("scene.ma")),
		Items:     [...]Item{{11, resource.Meta, resource.PR}, {12, resource.Open, resource.EX}, {}},
		ItemCount: 2, Options: OptionNotify,
	}}
	batch := expected.AppendToBatch(nil)
	var actual Replay
	if rest, isValid := actual.ReadFromBatch(batch); !isValid || len(rest) != 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%+v decodes as %+v with isValid %t, and leaves %d bytes", expected, actual, isValid, len(rest))
	}
	for length := range batch {
		if _, isValid := actual.ReadFromBatch(batch[:length]); isValid {
			t.Errorf("%d of the replay's %d bytes decode", length, len(batch))
		}
	}
}
