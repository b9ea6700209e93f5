package daemon

import (
	"encoding/json"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

func TestReplayMemoryDependsOnTheRole(t *testing.T) {
	const capBytes = 16 << 20
	var record memoryRecord // as the release without roles wrote it
	checkError(t, json.Unmarshal([]byte(`{"PeerCaps": [16777216, 16777216]}`), &record))
	for _, test := range []struct {
		role           view.Role
		workerCount    int
		requesterBytes int64
		isAccepted     bool
	}{
		{view.RoleServer, 0, capBytes / 2, true},
		{view.RoleServer, 0, capBytes * 3 / 4, false}, // It keeps a reserve for the others' groups.
		{view.RoleServer, 1600, 0, false},             // Its links do not fit.
		{view.RoleWorker, 1600, capBytes * 3 / 4, true},
		{view.RoleWorker, 1600, capBytes, false},
	} {
		err := CheckReplayMemory(view.Member{CapBytes: capBytes, Role: test.role}, record.listPeers(), test.workerCount, test.requesterBytes)
		if (err == nil) != test.isAccepted {
			t.Errorf("%+v: CheckReplayMemory = %v", test, err)
		}
	}
}

func TestReplayMayUseTheSurplusOfALargeServer(t *testing.T) {
	peers := []view.Member{{ID: 1, CapBytes: 16 << 20}, {ID: 2, CapBytes: 16 << 20}}
	checkError(t, CheckReplayMemory(view.Member{ID: 3, CapBytes: 128 << 20}, peers, 0, 64<<20))
}

func TestLoweredCapMustHoldTheServersUsage(t *testing.T) {
	peers := []view.Member{{CapBytes: 32 << 20}, {CapBytes: 32 << 20}}
	for clusterBytes, isAccepted := range map[int64]bool{20 << 20: true, 40 << 20: false} {
		if err := CheckLoweredCap(view.Member{CapBytes: 8 << 20}, peers, 1, 0, clusterBytes); (err == nil) != isAccepted {
			t.Errorf("with %d bytes in use, CheckLoweredCap = %v", clusterBytes, err)
		}
	}
}
