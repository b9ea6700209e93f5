package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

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

// Each server holds its admission watermark and fills its surplus.
func TestReserveHoldsForEveryMixOfCaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		servers := make([]view.Member, rapid.IntRange(2, 24).Draw(t, "serverCount"))
		rackCount := rapid.SampledFrom([]int{0, 0, 2, 3, 5}).Draw(t, "rackCount")
		for index := range servers {
			servers[index] = view.Member{ID: view.MemberID(index + 1), CapBytes: ComputeMinCap(len(servers)) << rapid.IntRange(0, 14).Draw(t, "shift")}
			if rackCount > 0 {
				servers[index].Rack = fmt.Sprint(index % rackCount)
			}
		}
		marks := make([]Watermarks, len(servers))
		for index, server := range servers {
			marks[index] = ComputeWatermarks(server.CapBytes, servers)
			if marks[index].Admission+marks[index].Surplus > marks[index].Rebuild {
				t.Fatalf("the surplus of %d bytes passes the rebuild limit: %+v", server.CapBytes, marks[index])
			}
		}
		checkLoss := func(isLost func(index int) bool) {
			var freeBytes int64
			for index, current := range marks {
				if freeBytes -= current.Admission; !isLost(index) {
					freeBytes += current.Rebuild - current.Surplus
				}
			}
			if freeBytes < 0 {
				t.Fatalf("the survivors lack %d bytes", -freeBytes)
			}
		}
		for first := range servers {
			checkLoss(func(index int) bool { return servers[index].SharesRack(&servers[first]) })
			for second := range first * (marks[0].FailureCount - 1) {
				checkLoss(func(index int) bool { return index == first || index == second })
			}
		}
	})
}

func TestLargerCapsLowerNoWatermarkOfASmallServer(t *testing.T) {
	for _, serverCount := range []int{2, 3, 8, 96} {
		servers := buildMembers(slices.Repeat([]int64{testCapBytes}, serverCount)...)
		expected := ComputeWatermarks(testCapBytes, servers)
		for index := range servers[1:] {
			servers[index].CapBytes *= 100
			if marks := ComputeWatermarks(testCapBytes, servers); marks.Admission < expected.Admission-1000 {
				t.Errorf("beside %d large servers of %d, a small one admits %d bytes, expected %d", index+1, serverCount, marks.Admission, expected.Admission)
			}
		}
	}
}

func TestRestartOfAllLowersNoWatermark(t *testing.T) {
	const serverCount, capBytes = 16, 2 << 20
	members := buildMembers(slices.Repeat([]int64{capBytes}, 2*serverCount)...)
	expected := ComputeWatermarks(capBytes, members[:serverCount])
	for index := range serverCount {
		members[index].Successor = members[serverCount+index].ID
	}
	if marks := ComputeWatermarks(capBytes, members); marks != expected {
		t.Errorf("beside the predecessors, the watermarks are %+v, expected %+v", marks, expected)
	}
}
