package scanorder

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestRecognize(t *testing.T) {
	// The order of the inode numbers is the reverse of that of the names.
	const listing = "dahcfbge"
	for samples, expected := range map[string]string{
		"ahcf": "bge", "abcd": "efgh", "aceg": "h", "hgfe": "dcba",
		"ahab": "none", "adbh": "none", "xabc": "none", "aaaa": "none",
	} {
		var entries []Entry
		for _, name := range listing {
			entries = append(entries, Entry{string(name), uint64('z' - name)})
		}
		actual := "none"
		if scan := Recognize(entries, [SampleCount]string(strings.Split(samples, ""))); scan != nil {
			actual = strings.Join(scan.TakeNames(100), "")
		}
		if actual != expected {
			t.Errorf("after %q the prediction is %q: expected %q", samples, actual, expected)
		}
	}
}

func TestPredictionStaysAheadAndBounded(t *testing.T) {
	for _, maxCount := range []int{8, 10000} {
		var entries []Entry
		var names []string
		for index := range 3000 {
			names = append(names, fmt.Sprintf("%04d", index))
			entries = append(entries, Entry{Name: names[index]})
		}
		scan, predicted := Recognize(entries, [SampleCount]string(names)), slices.Clone(names[:SampleCount])
		for index := SampleCount; index < len(names); index++ {
			predicted = append(predicted, scan.TakeNames(maxCount)...)
			limit := min(max(2*index, minWindow), maxWindow, maxCount)
			if aheadCount := len(predicted) - index; aheadCount < 1 || aheadCount > limit || !scan.Advance(names[index]) {
				t.Fatalf("at index %d, %d names are predicted: expected 1 to %d, and a continued scan", index, aheadCount, limit)
			}
		}
		if !slices.Equal(predicted, names) {
			t.Errorf("with maxCount %d, a name was skipped or predicted twice", maxCount)
		}
	}
}
