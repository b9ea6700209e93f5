package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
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

func TestDominanceNeedsALargeMajority(t *testing.T) {
	for period, expected := range map[int]view.MemberID{2: 0, 3: 0, 10: 1} {
		var vote Vote
		for index := range 1000 {
			user := view.MemberID(1)
			if index%period == 0 {
				user = 2
			}
			vote.Record(user, largeMoveCost, 0)
		}
		var actual view.MemberID
		if vote.Lead >= largeMoveCost {
			actual = vote.Candidate
		}
		if actual != expected {
			t.Errorf("with one request in %d from node 2, the dominant node is %d, expected %d", period, actual, expected)
		}
	}
}

func TestCooldownLimitsAReturningGroup(t *testing.T) {
	var usage Usage
	master, moveCount := view.MemberID(1), 0
	for now := Tick(1); now < ToTick(10*time.Minute); now++ {
		if usage.IsMovable(now) {
			usage.LoadMigrationState(usage.AppendMigrationState(nil, master, 3-master, now), now)
			master, moveCount = 3-master, moveCount+1
		}
	}
	if moveCount < 2 || moveCount > 10 {
		t.Errorf("a group that two nodes want in turn moved %d times in 10 minutes", moveCount)
	}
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

func TestCohortsFollowDirectoriesAndInodeRanges(t *testing.T) {
	computeCohort := func(name string) Cohort {
		key, _ := resource.AppendGroupKey(nil, nil, []byte(name), resource.DefaultGroupDigits)
		return ComputeCohort(key)
	}
	for _, test := range []struct {
		first, second string
		isShared      bool
	}{
		{"/shot/beauty.1001.exr", "/shot/depth.1901.exr", true},
		{"/shot/beauty.1001.exr", "/other/beauty.1001.exr", false},
		{"volume/73100", "volume/73999", true},
		{"volume/73100", "volume/74100", false},
		{"/shot/abc", "/shot/depth.1901.exr", true},
	} {
		if isShared := computeCohort(test.first) == computeCohort(test.second); isShared != test.isShared {
			t.Errorf("%+v: the cohorts are equal: %v", test, isShared)
		}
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
