package wire

import (
	"encoding/hex"
	"testing"
)

// These are the events that test/compatibility_test.go does not get from a running daemon.
func TestRareEventsKeepTheirReleasedBytes(t *testing.T) {
	for expected, event := range map[string]Event{
		"0a00000003010000000200000000": {Type: EventFailed, ID: 1, Status: StatusDeadlock},
		"0a00000003010000000319000000": {Type: EventFailed, ID: 1, Status: StatusMemoryLimit, RetryMilliseconds: 25},
		"0a00000003010000000600000000": {Type: EventFailed, ID: 1, Status: StatusDenied},
		"0a00000003010000000700000000": {Type: EventFailed, ID: 1, Status: StatusUnavailable},
		"050000000802000000":           {Type: EventReclaim, Handle: 2},
		"09000000090300000000000000":   {Type: EventLease, LeaseDeadline: 3},
		"030000000b7b7d":               {Type: EventMembership, Payload: []byte("{}")},
	} {
		if actual := hex.EncodeToString(event.Append(nil)); actual != expected {
			t.Errorf("event of type %d = %s, expected %s", event.Type, actual, expected)
		}
	}
}
