package delegation

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// countAdmitted reads fileCount files of a group once each, the first at start and the others after each interval.
func countAdmitted(filter *AdmissionFilter, group uint32, fileCount int, start, interval time.Duration) (admittedCount int) {
	for index := range fileCount {
		if filter.AdmitFile(start+time.Duration(index)*interval, group, resource.File{Leaf: fmt.Appendf(nil, "t%x", index)}) {
			admittedCount++
		}
	}
	return admittedCount
}

func TestAdmissionFilterLimitsOnlyFirstReads(t *testing.T) {
	const fileCount, maxCollisionCount = 100_000, 10
	var filter AdmissionFilter
	if count := countAdmitted(&filter, 1, fileCount, 0, time.Second/FirstReadRate); count != fileCount {
		t.Errorf("%d files were admitted at FirstReadRate, expected %d", count, fileCount)
	}
	const expectedCount = FirstReadBurst + FirstReadRate - 1
	if count := countAdmitted(&filter, 2, fileCount, time.Hour, time.Second/fileCount); count < expectedCount || count > expectedCount+maxCollisionCount {
		t.Errorf("%d files were admitted in a second, expected %d", count, expectedCount)
	}
	countAdmitted(&filter, 3, FirstReadBurst, 2*time.Hour, 0)
	for readCount, expectedCount := range []int{0, 10} {
		if count := countAdmitted(&filter, 4, 10, 2*time.Hour, 0); count != expectedCount {
			t.Errorf("%d files were admitted after %d earlier reads, expected %d", count, readCount, expectedCount)
		}
	}
}
