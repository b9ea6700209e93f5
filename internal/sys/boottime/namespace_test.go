package boottime

import (
	"testing"
	"time"
)

func TestComputeOffset(t *testing.T) {
	before, after := Sample{Time: 1000, NamespaceOffset: 7}, Sample{Time: 1050, NamespaceOffset: 7}
	for name, testCase := range map[string]struct {
		remote   Sample
		expected time.Duration
	}{
		"same namespace":                  {Sample{1030, 7}, 0},
		"offset below the round trip":     {Sample{1040, 17}, -10},
		"remote ahead":                    {Sample{1530, 507}, -500},
		"remote ahead, offset unreported": {Sample{1530, 0}, -530},
		"remote behind, offset wrong":     {Sample{530, 7}, 470},
	} {
		if actual := ComputeOffset(before, testCase.remote, after); actual != testCase.expected {
			t.Errorf("%s: offset is %d, expected %d", name, actual, testCase.expected)
		}
	}
}
