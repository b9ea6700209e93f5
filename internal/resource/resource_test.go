package resource

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestCompatibilityMatrix(t *testing.T) {
	// Rows and columns are NL, CR, CW, PR, PW and EX, as in the VMS manual.
	compatibility := [...]string{"yyyyyy", "yyyyyn", "yyynnn", "yynynn", "yynnnn", "ynnnnn"}
	for first := range EX + 1 {
		var set ModeSet
		set.Add(first)
		for second := range EX + 1 {
			if expected := compatibility[first][second] == 'n'; first.ConflictsWith(second) != expected || set.ConflictsWith(second) != expected {
				t.Errorf("conflict of %v and %v is not %t", first, second, expected)
			}
			if expected := first >= second && (first != PR || second != CW); first.Covers(second) != expected {
				t.Errorf("%v.Covers(%v) is not %t", first, second, expected)
			}
			for third := range EX + 1 {
				if first.Join(second).ConflictsWith(third) != (first.ConflictsWith(third) || second.ConflictsWith(third)) {
					t.Errorf("%v.Join(%v) = %v differs from both modes for %v", first, second, first.Join(second), third)
				}
			}
		}
	}
}

func TestParseText(t *testing.T) {
	var (
		mode Mode
		kind Kind
	)
	if err := mode.UnmarshalText([]byte(" pw\r\n")); err != nil || mode != PW {
		t.Errorf("mode is %v: %v", mode, err)
	}
	if err := kind.UnmarshalText([]byte("Open")); err != nil || kind != Open {
		t.Errorf("kind is %v: %v", kind, err)
	}
	if mode.UnmarshalText([]byte("shared")) == nil || kind.UnmarshalText(nil) == nil {
		t.Error("an unknown mode or kind is accepted")
	}
}

func TestCheckName(t *testing.T) {
	for lengths, isValid := range map[[2]int]bool{
		{0, 1}: true, {MaxLockspaceLength, MaxNameLength}: true, {0, 0}: false, {0, MaxNameLength + 1}: false, {MaxLockspaceLength + 1, 1}: false,
	} {
		if err := CheckName(lengths[0], lengths[1]); (err == nil) != isValid {
			t.Errorf("lengths %v: %v", lengths, err)
		}
	}
}

func TestGroupKey(t *testing.T) {
	for _, test := range []struct {
		name       string
		digitCount int
		pattern    string
		file       uint16
	}{
		{"/a/beauty.1001.exr", 2, "/a/beauty.10##.exr", 1},
		{"/a/beauty.1999.exr", 3, "/a/beauty.1###.exr", 999},
		{"/a/beauty.1001.exr", 0, "/a/beauty.1001.exr", 0},
		{"73199", 2, "731##", 99},
		{"v012.0042.mp4", 2, "v012.00##.mp4", 42},
		{"/sh0170/", 2, "/sh0170/", 0},
		{"volume/144115188075855873", 2, "volume/1441151880758558##", 73},
		{"/a/beauty.1001_v003.exr", 2, "/a/beauty.10##_v003.exr", 1},
		{"/a/sh010_beauty.1042.rec709.jpg", 2, "/a/sh010_beauty.10##.rec709.jpg", 42},
		{"/a/beauty.1042_1920.exr", 2, "/a/beauty.10##_1920.exr", 42},
		{"/a/sh_010_0000042.dpx", 2, "/a/sh_010_00000##.dpx", 42},
		{"1.2", 2, "1.2", 0},
	} {
		key, file := AppendGroupKey(nil, nil, []byte(test.name), test.digitCount)
		lockspace, pattern := FormatGroupKey(key, test.digitCount)
		if lockspace != DefaultLockspace || pattern != test.pattern || file.Index != test.file || GetShape(key) == Sequence != strings.Contains(pattern, "#") {
			t.Errorf("%+v gives lockspace %q, pattern %q and file %v", test, lockspace, pattern, file)
		}
	}
}

func TestIrregularLeavesShareTheirDirectory(t *testing.T) {
	for _, leaf := range []string{
		"scene", "scene_v003.ma", "utf16.go", "1736341234567.jpg", "beauty.1001.exr.tmp.48213", "beauty.1001.exr.Xkqfpa",
		"3f2504e0-4289-41d3-9a0c-0305e82c3301.mxf", "da39a3ee5e6b4b0d3255bfef95601890afd80709",
	} {
		key, file := AppendGroupKey(nil, nil, []byte("/a/"+leaf), DefaultGroupDigits)
		if _, pattern := FormatGroupKey(key, DefaultGroupDigits); pattern != "/a/*" || string(file.Leaf) != leaf {
			t.Errorf("%s has the pattern %q and the leaf %q", leaf, pattern, file.Leaf)
		}
	}
}

func TestFilterKeepsItsLeavesAndFewOthers(t *testing.T) {
	const leafCount, otherCount = 1024, 200_000
	filter := make(Filter, leafCount*FilterBytesPerLeaf)
	for index := range leafCount {
		filter.Add(fmt.Appendf(nil, "%x", index))
	}
	keptCount := 0
	for index := range leafCount + otherCount {
		if filter.Contains(fmt.Appendf(nil, "%x", index)) {
			keptCount++
		} else if index < leafCount {
			t.Fatalf("the filter lacks leaf %d", index)
		}
	}
	if keptCount > leafCount+otherCount/2000 {
		t.Errorf("the filter keeps %d of %d other leaves", keptCount-leafCount, otherCount)
	}
}

func TestGroupKeyIdentifiesName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type address struct {
			key  string
			file string
		}
		digitCount, names := rapid.IntRange(0, MaxGroupDigits).Draw(t, "digitCount"), map[address][2]string{}
		for range 200 {
			lockspace := rapid.SampledFrom([]string{DefaultLockspace, "a", "a0", "0"}).Draw(t, "lockspace")
			name := rapid.StringOfN(rapid.SampledFrom([]rune("001a/.")), 1, 5, -1).Draw(t, "name")
			key, file := AppendGroupKey(nil, []byte(lockspace), []byte(name), digitCount)
			if other, exists := names[address{string(key), fmt.Sprint(file)}]; exists && other != [2]string{lockspace, name} || !IsGroupKey(key) {
				t.Fatalf("%q in %q has key %q and file %v, as %q does", name, lockspace, key, file, other)
			}
			names[address{string(key), fmt.Sprint(file)}] = [2]string{lockspace, name}
		}
	})
}
