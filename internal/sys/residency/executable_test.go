package residency

import (
	"os"
	"regexp"
	"testing"
)

func TestTrimmedPagesAreUnmappedAndComeBack(t *testing.T) {
	unusedPackages := []string{"regexp"}
	code, _, err := listExecutableMappings()
	if err != nil || len(code) == 0 {
		t.Fatalf("the executable has %d mappings of code, and the error is %v", len(code), err)
	}
	var runs []pageRange
	for _, mapping := range code {
		runs = append(runs, listUnusedCode(mapping, unusedPackages)...)
	}
	if len(runs) == 0 {
		t.Fatalf("the packages %q have no run of code", unusedPackages)
	}
	regexp.MustCompile(`^a+\pL$`) // It maps that code.
	if err := TrimExecutable(unusedPackages); err != nil {
		t.Fatal(err)
	}
	if residentBytes := readMappingBytes(t, runs[0], "Rss"); residentBytes > int(runs[0].end-runs[0].start)/2 { // A page can also hold a generic function.
		t.Errorf("%d of %d bytes of unused code are resident, expected at most half", residentBytes, runs[0].end-runs[0].start)
	}
	_, data, _ := listExecutableMappings()
	for _, mapping := range data {
		if length := int(mapping.end - mapping.start); length > max(dataBlockLength, os.Getpagesize()) {
			t.Errorf("a mapping of read-only data has %d bytes, expected at most %d", length, dataBlockLength)
		}
	}
	if !regexp.MustCompile(`^a+\pL$`).MatchString("aab") || len(data) == 0 {
		t.Errorf("the unmapped code has a wrong result, or the executable has %d mappings of data", len(data))
	}
}
