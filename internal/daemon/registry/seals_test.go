package registry

import (
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

func TestSavedSealsNeedACurrentStamp(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "socket")
	for stamp, expectedCount := range map[uint64]int{0: 1, 3: 1, 5: 0} {
		if err := SaveSeals(socketPath, SavedSeals{Stamp: stamp, Filters: map[string]resource.Filter{"/t/": {1}}}); err != nil {
			t.Fatal(err)
		}
		if count := len(readSavedSeals(socketPath+sealsSuffix, map[uint64]bool{3: true}).Filters); count != expectedCount {
			t.Errorf("a file with stamp %d yields %d seals, expected %d", stamp, count, expectedCount)
		}
	}
}
