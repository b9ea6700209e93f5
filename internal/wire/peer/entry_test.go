package peer

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

func encodeEntries(entries []Entry) (payloads [][]byte) {
	var writer EntryWriter
	for index := range entries {
		if writer.Append(&entries[index]); writer.IsFull() || index == len(entries)-1 {
			payloads = append(payloads, append([]byte(nil), writer.TakePayload()...))
		}
	}
	return payloads
}

func decodeEntries(payloads ...[]byte) (entries []Entry) {
	for _, payload := range payloads {
		for reader := NewEntryReader(payload); reader.Next(); {
			entries = append(entries, reader.Entry)
		}
	}
	return entries
}

// generateEntries returns entries in which each field now and then takes a random value.
func generateEntries(count int) (entries []Entry) {
	random := rand.New(rand.NewPCG(1, 1))
	var previous Entry
	for range count {
		entry := Entry{
			Owner: previous.Owner, LockID: previous.LockID + 1, File: previous.File, Options: previous.Options,
			Kind: resource.Kind(random.IntN(resource.KindCount)), Mode: resource.Mode(random.IntN(6)), RequestedMode: resource.NoMode,
		}
		for _, change := range []func(){
			func() { entry.Owner = view.MemberID(random.Uint32()) },
			func() { entry.LockID = random.Uint32() },
			func() { entry.File = resource.File{Index: uint16(random.IntN(resource.FileIndexLimit))} },
			func() {
				entry.File.Leaf = bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(resource.MaxLeafLength))
			},
			func() { entry.Options = LockOptions(random.IntN(entryOptionMask + 1)) },
			func() { entry.RequestedMode, entry.Ticket = resource.Mode(random.IntN(6)), random.Uint64() },
			func() { entry.IsUnacknowledged = true },
			func() { entry.Value = &resource.Value{1, 63: 2} },
		} {
			if random.IntN(4) == 0 {
				change()
			}
		}
		if entry.File.HasRanges() {
			entry.Range = &resource.Range{Start: random.Uint64(), Last: random.Uint64(), Owner: random.Uint32(), Session: 7}
		}
		entries, previous = append(entries, entry), entry
	}
	return entries
}

func TestEntriesSurviveRoundTrip(t *testing.T) {
	entries := generateEntries(10_000)
	if decoded := decodeEntries(encodeEntries(entries)...); !reflect.DeepEqual(decoded, entries) {
		t.Errorf("%d entries decode as %d that differ", len(entries), len(decoded))
	}
}

func TestEntriesOfFrameSequenceAreCompact(t *testing.T) {
	var entries []Entry
	for index := range 300 {
		entries = append(entries, Entry{
			Owner: 7, LockID: uint32(5_000_000 + index), File: resource.File{Index: uint16(index / 3)}, Kind: resource.Kind(index % 3),
			Mode: resource.PR, RequestedMode: resource.NoMode, Options: 1,
		})
	}
	payloads, length := encodeEntries(entries), 0
	for _, payload := range payloads {
		length += len(payload)
	}
	if decoded := decodeEntries(payloads...); length > len(entries)*5/2 || !reflect.DeepEqual(decoded, entries) {
		t.Errorf("%d entries take %d bytes, expected at most 2.5 each, and decode as %d", len(entries), length, len(decoded))
	}
}

func FuzzEntries(f *testing.F) {
	for _, payload := range encodeEntries(generateEntries(100)) {
		f.Add(payload)
		f.Add(payload[:len(payload)/2])
		f.Add(append([]byte{1}, payload[1:]...))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		entries := decodeEntries(payload)
		if len(entries) > CountEntries(payload) || !reflect.DeepEqual(decodeEntries(encodeEntries(entries)...), entries) {
			t.Errorf("a payload that announces %d entries gives %d, or they change in a round trip", CountEntries(payload), len(entries))
		}
	})
}
