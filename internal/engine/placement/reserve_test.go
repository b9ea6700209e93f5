package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

const testCapBytes = 1 << 30

func buildRacks(rackCount, rackSize int) (servers []view.Member) {
	for index := range rackCount * rackSize {
		servers = append(servers, view.Member{ID: view.MemberID(index + 1), CapBytes: testCapBytes, Rack: fmt.Sprint(index / rackSize)})
	}
	return servers
}

func TestReserveCoversTheLargestRack(t *testing.T) {
	for _, test := range []struct{ rackCount, rackSize, expectedPercent int }{
		{1, 96, 85}, {96, 1, 85}, {10, 40, 76}, {4, 12, 63}, {3, 2, 56}, {2, 4, 42},
	} {
		marks := ComputeWatermarks(testCapBytes, buildRacks(test.rackCount, test.rackSize))
		if percent := int(100 * (marks.Admission + 1) / testCapBytes); percent != test.expectedPercent {
			t.Errorf("%d racks of %d servers admit %d%% of a cap, expected %d%%", test.rackCount, test.rackSize, percent, test.expectedPercent)
		}
	}
}

func TestClusterAdmitsAsMuchWithoutARack(t *testing.T) {
	const rackSize = 12
	for _, rackCount := range []int{2, 4, 10} {
		servers := buildRacks(rackCount, rackSize)
		admittedBytes := int64(len(servers)) * ComputeWatermarks(testCapBytes, servers).Admission
		for lostCount := 1; lostCount <= rackSize; lostCount++ {
			servers[lostCount-1].DemotedEpoch = 1
			for state, marks := range map[string]Watermarks{
				"demoted": ComputeWatermarks(testCapBytes, servers),
				"fenced":  ComputeServerWatermarks(testCapBytes, servers[lostCount:], 0, int64(lostCount)*testCapBytes),
			} {
				if bytes := int64(len(servers)-lostCount) * marks.Admission; bytes < admittedBytes-1000 || bytes > admittedBytes+admittedBytes/50 {
					t.Errorf("%d racks admit %d bytes with %d servers %s, expected about %d", rackCount, bytes, lostCount, state, admittedBytes)
				}
			}
		}
	}
}

func TestRemoteServerGetsGroupsOnlyByAffinityOrForMemory(t *testing.T) {
	servers, loads := buildRacks(2, 2), NewLoads(rand.New(rand.NewPCG(1, 2)))
	servers[2].Site, servers[3].Site = "cloud", "cloud"
	loads.SetMembers(servers)
	loads.SetCluster(view.ClusterLoad{CapBytes: 4 * testCapBytes, MasteredBytes: 10 << 20, RemoteMasteredBytes: 2 << 20}, 0)
	if share := loads.GetFairShare(testCapBytes); share != 4<<20 {
		t.Errorf("the share of a server in the primary site is %d bytes, expected %d", share, 4<<20)
	}
	for range 100 {
		if target := loads.ChooseTarget(GoalBalance, 1, 0, 0); target > 2 {
			t.Fatalf("the target is the remote server %d", target)
		}
	}
	loads.MarkFull(1, 1, 0)
	loads.MarkFull(2, 1, 0)
	if target := loads.ChooseTarget(GoalFreeMemory, 1, 0, 0); target <= 2 {
		t.Errorf("the target beside a full primary site is %d, expected a remote server", target)
	}

	remote := Node{CapBytes: testCapBytes, Watermarks: ComputeWatermarks(testCapBytes, servers), FairShare: 4 << 20, IsRemote: true}
	if remote.OffersFirstUse() || remote.DecideRebalanceRequest(true, 1e9) != 0 {
		t.Error("a remote server asks for groups")
	}
	for trigger, expected := range map[Trigger]bool{TriggerAffinity: true, TriggerMemory: true, TriggerBalance: false, TriggerLoad: false} {
		if isAccepted := remote.AcceptsMigration(trigger, 1, 1e9); isAccepted != expected {
			t.Errorf("a remote server's acceptance of a move for %v is %t, expected %t", trigger, isAccepted, expected)
		}
	}
}
