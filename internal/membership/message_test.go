package membership

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// listSampleMessages returns the first message of each kind from a simulated cluster.
func listSampleMessages(f *testing.F) [][]byte {
	var samples [][]byte
	isSampled := map[string]bool{}
	s := newSimulator(f, simOptions{nodeCount: 4, voterCount: 3, shardCount: 2})
	s.observeSend = func(_ *simProcess, message *Message) {
		var kind string
		for field, value := range reflect.ValueOf(*message).Fields() {
			if value.Kind() == reflect.Pointer && !value.IsNil() {
				kind = field.Name
			}
		}
		if u := message.Update; u != nil {
			kind += fmt.Sprint(u.State != nil, u.Grant != nil, len(u.Changes) > 0)
		} else if message.Raft != nil {
			kind += fmt.Sprint(message.Raft.Data[1])
		}
		if !isSampled[kind] {
			isSampled[kind], samples = true, append(samples, message.AppendTo(nil))
		}
	}
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	s.submitRequest(s.getLastHost().process, Request{Kind: RequestStatus})
	s.killProcess(s.hosts[0])
	s.waitUntilHealthy(5 * time.Second)
	return samples
}

// FuzzDecodeMessage requires that whatever is accepted survives a round trip,
// and does not crash a joining node or a restarted voter.
func FuzzDecodeMessage(f *testing.F) {
	for _, sample := range listSampleMessages(f) {
		f.Add(sample)
	}
	bootstrap := newBootstrapConfig()
	bootstrap.ShardCount = 2
	initial, err := NewInitialState(bootstrap)
	requireNoError(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeMessage(data)
		if err != nil {
			return
		}
		encoded := codec.EncodeJSON(message)
		if again, err := DecodeMessage(encoded); err != nil || !bytes.Equal(codec.EncodeJSON(again), encoded) {
			t.Fatalf("%s does not survive a round trip: %v", encoded, err)
		}
		message.To.Node, message.ToIncarnation = 0, 1
		for _, stored := range []*store.State{nil, initial} {
			machine, err := NewMachine(newValidConfig(), stored, 0, 0)
			requireNoError(t, err)
			machine.Receive(message)
			machine.Run()
			machine.GetStatus()
		}
	})
}

func TestSharedDeltaSurvivesEncoding(t *testing.T) {
	s := newSimulator(t, simOptions{nodeCount: 2 * smallClusterSize, voterCount: 3})
	var hasState, hasChanges bool
	s.observeSend = func(_ *simProcess, message *Message) {
		if u := message.Update; u == nil || u.shared == nil || u.State != nil && hasState || u.State == nil && hasChanges {
			return
		}
		hasState, hasChanges = hasState || message.Update.State != nil, hasChanges || message.Update.State == nil
		encoded := message.AppendTo(nil)
		decoded, err := DecodeMessage(encoded)
		requireNoError(t, err)
		if text := codec.EncodeJSON(decoded); !bytes.Equal(text, codec.EncodeJSON(message)) || bytes.Contains(text, []byte(testSecret)) {
			t.Errorf("decoded update %s differs from the one sent, or has a fence secret", text)
		}
		if _, err := DecodeMessage(encoded[:len(encoded)-8]); err == nil {
			t.Error("a truncated delta was accepted")
		}
	}
	s.startStoppedHosts()
	s.waitUntilHealthy(5 * time.Second)
	s.submitRequest(s.getLastHost().process, Request{Kind: RequestPausePolicy})
	if !hasState || !hasChanges {
		t.Errorf("shared state sent = %t, shared changes sent = %t, expected both", hasState, hasChanges)
	}
}

// BenchmarkRenewalEncoding measures what a coordinator does for one renewal: decode it, and encode its grant.
func BenchmarkRenewalEncoding(b *testing.B) {
	s := startSimulator(b, simOptions{nodeCount: 4, workerCount: 1, voterCount: 3})
	var request, answer *Message
	s.observeSend = func(_ *simProcess, message *Message) {
		if message.Renewal != nil && message.From.Node == 4 {
			request = message
		} else if message.Update != nil && message.To.Node == 4 {
			answer = message
		}
	}
	s.runFor(3 * time.Second)
	for name, encode := range map[string]func([]byte, any) []byte{"JSON": codec.AppendJSON, "CBOR": codec.AppendCBOR} {
		b.Run(name, func(b *testing.B) {
			for data, buffer := encode(nil, request), []byte(nil); b.Loop(); buffer = encode(buffer[:0], answer) {
				_, err := DecodeMessage(data)
				requireNoError(b, err)
			}
		})
	}
}
