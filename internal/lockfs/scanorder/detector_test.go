package scanorder

import "testing"

func TestDetector(t *testing.T) {
	var detector Detector
	for index, step := range []struct {
		expectedCount, lookupCount int
		isScanning                 bool
	}{{1, 1, false}, {1000, 5, false}, {100, 100, true}, {1, 1, true}, {1, 0, false}, {1, 1, false}, {8, 4, true}} {
		directoryID := uint64(index + 1)
		detector.ObserveListing(directoryID, step.expectedCount)
		for range step.lookupCount {
			detector.ObserveLookup(directoryID)
		}
		if detector.ObserveLookup(directoryID + 1); detector.IsScanning() != step.isScanning {
			t.Errorf("step %d, %+v: IsScanning is %v", index, step, !step.isScanning)
		}
	}
}
