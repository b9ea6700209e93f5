package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// runMatrixSeeds runs each of seeds in the cell for which runMatrix draws it with secondFaults.
func runMatrixSeeds(t *testing.T, secondFaults [2]string, seeds []uint64, prepare func(*testing.T)) {
	const indexesPerFault = 13 // One is unused.
	faults := slices.Concat(listNetworkFaults(), listPeriodicFaults(), listProcessFaults())
	for _, seed := range seeds {
		cellIndex := (seed-1)/1001 - 1
		fault, variant := faults[cellIndex/indexesPerFault], cellIndex%indexesPerFault-1
		role, secondFault := []string{"coordinator", "voter", "member"}[variant/4], secondFaults[variant/2%2]
		options := simOptions{seed: seed, method: []fence.Method{fence.MethodAgent, fence.MethodLease}[variant%2]}
		options.nodeCount, options.voterCount = selectMatrixSize(seed)
		t.Run(fmt.Sprint(fault.name, ",", role, ",", secondFault, ",", options.method, ",", seed), func(t *testing.T) {
			t.Parallel()
			prepare(t)
			newMatrixCell(t, options, role, secondFault).runFault(fault)
		})
	}
}

// Each of these seeds has fenced a healthy node or missed a limit.
func TestMatrixRegressionSeeds(t *testing.T) {
	runMatrixSeeds(t, [2]string{"alone", "death"}, []uint64{
		901941, 927941, 927959, 935936, 940966, 941981, 944964, 953976, 992993, 993017, 994003, 994010, 1058060,
	}, func(*testing.T) {})
	runMatrixSeeds(t, [2]string{"lossy", "restarts"}, []uint64{
		6007, 6009, 296297, 297298, 491493, 504505, 565567, 604608, 864867, 933937, 967970,
	}, func(*testing.T) {})
}

func TestFirewallSignOutweighsALossyThirdNode(t *testing.T) {
	runMatrixSeeds(t, [2]string{"lossy", "restarts"}, []uint64{55056, 59063, 63066, 328330, 332333, 336338}, func(*testing.T) {})
}

// A change of the protocol can change this seed's schedule. TestFaultPairs/-in-one.*lossy with 40 seeds finds another.
func TestFirewallSignOutweighsAnyLossOfAThirdNode(t *testing.T) {
	runMatrixSeeds(t, [2]string{"lossy", "restarts"}, []uint64{59066}, func(t *testing.T) { knownissue.ExpectFailure(t, "were fenced") })
}

// In each of these seeds, a recovery waits for a second node that loses 25 to 50% of its packets, or whose links flap.
// Any change of the protocol changes their schedules.
func TestMatrixSeedsWithSlowRecovery(t *testing.T) {
	allowFailure := func(t *testing.T) { knownissue.AllowFailure(t, "a healthy node waited|keeps its locks") }
	runMatrixSeeds(t, [2]string{"alone", "death"}, []uint64{928930, 931943, 961964, 966973, 993015, 1072095}, allowFailure)
	runMatrixSeeds(t, [2]string{"lossy", "restarts"}, []uint64{141143, 388392, 413416, 566567, 569571, 570571}, allowFailure)
	// This seed may miss the limit of its fault, and must keep the promised one.
	runMatrixSeeds(t, [2]string{"lossy", "restarts"}, []uint64{751752}, func(t *testing.T) {
		knownissue.AllowFailure(t, `a healthy node waited [\d.]+s (after the last fault|for a fault)`)
	})
}
