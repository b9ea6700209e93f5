package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

func buildMembers(caps ...int64) (members []view.Member) {
	for index, capBytes := range caps {
		members = append(members, view.Member{ID: view.MemberID(index + 1), CapBytes: capBytes})
	}
	return members
}

func TestReservesHoldTheLargestFailedNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		caps := rapid.SliceOfN(rapid.Int64Range(256<<20, 1<<30), 2, 64).Draw(t, "caps")
		slices.Sort(caps)
		members, survivorCount := buildMembers(caps...), len(caps)-min(max(len(caps)/4, 1), 2)
		var admittedBytes, rebuildBytes int64
		for index, capBytes := range caps {
			marks := ComputeWatermarks(capBytes, members)
			if !slices.IsSorted([]int64{1, marks.Shed, marks.Requester, marks.Admission, marks.Rebuild, marks.Records, ComputeRecordLimit(capBytes), capBytes}) {
				t.Fatalf("watermarks of %d bytes are out of order: %+v", capBytes, marks)
			}
			if admittedBytes += marks.Admission; index < survivorCount {
				rebuildBytes += ComputeWatermarks(capBytes, members[:survivorCount]).Rebuild
			}
		}
		if admittedBytes > rebuildBytes {
			t.Fatalf("the cluster admits %d bytes, and the survivors hold %d", admittedBytes, rebuildBytes)
		}
	})
}

func TestAcceptedGroupStartsNoShedding(t *testing.T) {
	const capBytes = 1 << 30
	metrics := map[Trigger]int64{TriggerBalance: 1e9}
	rapid.Check(t, func(t *rapid.T) {
		node := Node{CapBytes: capBytes, Watermarks: ComputeWatermarks(capBytes, buildMembers(capBytes, capBytes, capBytes, capBytes))}
		node.FairShare = rapid.Int64Range(1, 500).Draw(t, "fairShare") << 20
		node.MasteredBytes = node.FairShare * rapid.Int64Range(80, 130).Draw(t, "percent") / 100
		node.UsedBytes = node.MasteredBytes + rapid.Int64Range(0, 500).Draw(t, "otherMiB")<<20
		for _, trigger := range []Trigger{TriggerAffinity, TriggerMemory, TriggerBalance, TriggerLoad} {
			bytes, after := rapid.Int64Range(1, 40<<20).Draw(t, "bytes"), node
			after.UsedBytes, after.MasteredBytes = node.UsedBytes+bytes, node.MasteredBytes+bytes
			if next := after.DecideShedding(Shedding{}).Trigger; node.AcceptsMigration(trigger, bytes, metrics[trigger]) && (next == TriggerMemory || next == trigger) {
				t.Fatalf("%+v accepts %d bytes for %v and then sheds for %v", node, bytes, trigger, next)
			}
		}
	})
}

func TestBudgetLimitsRate(t *testing.T) {
	var budget Budget
	count := 0
	for now := time.Minute; now <= time.Minute+10*time.Second; now += time.Millisecond {
		for ; budget.Refill(now, 100, 50) >= 1; count++ {
			budget.Spend(1)
		}
	}
	if count < 1049 || count > 1050 {
		t.Errorf("%d tokens in 10 s at 100 per second with a burst of 50", count)
	}
}

func TestRetryHintGrowsWithPressureAndJitter(t *testing.T) {
	const limitBytes = 1000
	hints := []time.Duration{
		ComputeRetryHint(limitBytes, limitBytes, 0, 0),
		ComputeRetryHint(limitBytes, limitBytes, 0, 0.99),
		ComputeRetryHint(limitBytes+20, limitBytes, 0, 0.5),
		ComputeRetryHint(limitBytes+20, limitBytes, 1000, 0.5),
		ComputeRetryHint(2*limitBytes, limitBytes, 1e6, 0.5),
	}
	if !slices.IsSorted(hints) || len(slices.Compact(slices.Clone(hints))) != len(hints) || hints[0] != 25*time.Millisecond || hints[4] != 2*time.Second {
		t.Errorf("hints are %v, expected a strict rise from 25ms to 2s", hints)
	}
}

func TestChooseTarget(t *testing.T) {
	const now = time.Minute
	loads, members := NewLoads(rand.New(rand.NewPCG(1, 1))), buildMembers(100, 100, 100, 100, 100)
	members[2].Draining = true
	loads.SetMembers(members)
	loads.SetMetrics(1, LoadMetrics{UsedBytes: 90}, now)
	loads.SetMetrics(2, LoadMetrics{UsedBytes: 10}, now)
	loads.MarkFull(4, 10, now)
	var counts [6]int
	for range 1000 {
		counts[loads.ChooseTarget(GoalFreeMemory, 10, 5, now)]++
	}
	if counts[1]+counts[2] != 1000 {
		t.Errorf("a draining, full or excluded node was chosen: %v", counts)
	}
	// The better of two: the emptier node usually wins, but does not get everything.
	if counts[2] < 2*counts[1] || counts[1] == 0 {
		t.Errorf("the nodes at 90%% and 10%% were chosen %d and %d times", counts[1], counts[2])
	}
}

func TestNearlyFullNodeAcceptsOnlyFromFullerNode(t *testing.T) {
	const capBytes, groupBytes = 100 << 20, 64 << 10
	watermarks := ComputeWatermarks(capBytes, []view.Member{{ID: 1, CapBytes: capBytes}})
	source := Node{Watermarks: watermarks, LoadMetrics: LoadMetrics{UsedBytes: scale(watermarks.Admission, 0.97)}}
	target := Node{Watermarks: watermarks, LoadMetrics: LoadMetrics{UsedBytes: scale(watermarks.Admission, 0.89)}}
	movedCount := 0
	for ; target.AcceptsFromFullerNode(groupBytes, source.GetFill()); movedCount++ {
		source.UsedBytes -= groupBytes
		target.UsedBytes += groupBytes
	}
	if movedCount == 0 || target.UsedBytes >= source.UsedBytes || source.AcceptsFromFullerNode(groupBytes, target.GetFill()) {
		t.Fatalf("after %d moves the source uses %d bytes and the target %d", movedCount, source.UsedBytes, target.UsedBytes)
	}
}

func TestConnectionsFitBelowTheAdmissionWatermark(t *testing.T) {
	for _, serverCount := range []int{1, 2, 3, 7, 400} {
		for _, workerCount := range []int{0, 256, 1600, 3600} {
			memberCount := serverCount + workerCount
			capBytes := ComputeMinCap(memberCount)
			marks := ComputeServerWatermarks(capBytes, buildMembers(slices.Repeat([]int64{capBytes}, serverCount)...), workerCount, 0)
			if bytes := int64(memberCount)*ConnectionBytesPerMember - UnchargedConnectionBytes; bytes >= marks.Admission {
				t.Errorf("with %d servers and %d workers, the connections take %d bytes of the least cap, which admits %d", serverCount, workerCount, bytes, marks.Admission)
			}
		}
	}
}
