package resource

import (
	"strings"
	"testing"
)

func TestCameraFramesFormSequences(t *testing.T) {
	for _, pattern := range []string{
		"A001C003_220115_R1AB.00864##.ari", "B024C011_220115_RNJL.12345##.ARX", "A001C003_220115_R1AB.10##.exr",
		"A_0001C001_220115_142359_a1B2C.00012##.arx", "sh010_A004C010_20100610_R1JL_12345##.dpx",
		"A001_C002_0115AB.0001##.exr", "A001C001_230115QX.10##.tif", "A001_01151432_C001_0123##.dng",
		"A001C001_180115AB_CANON_000012##.RMF", "scan_20240115.00864##.dpx", "plate_4e1f0a_0001##.png",
	} {
		leaf := strings.Replace(pattern, "##", "42", 1)
		key, file := AppendGroupKey(nil, nil, []byte("/a/"+leaf), DefaultGroupDigits)
		if _, actual := FormatGroupKey(key, DefaultGroupDigits); actual != "/a/"+pattern || file.Index != 42 {
			t.Errorf("%s has the pattern %q and the index %d", leaf, actual, file.Index)
		}
	}
}

func TestClipsAndPhotographsShareTheirDirectory(t *testing.T) {
	for _, leaf := range []string{
		"A004C010_20100610_R1JL.mov", "A001C003_220115.mxf", "IMG_20240115_093015.jpg", "a3f9c2d1_1920.jpg",
		"a3f9c2d1_20240115.png", "beauty.48213.1001.exr", "a3f9c2d1.1234567.tmp", "A001C003_1736341234567.jpg",
		"A001C3D4-4289-41D3-9A0C-0305E82C3301.JPG", "exr", ".exr",
	} {
		if key, _ := AppendGroupKey(nil, nil, []byte("/a/"+leaf), DefaultGroupDigits); GetShape(key) != Fragment {
			t.Errorf("%s has the shape %d, expected a fragment", leaf, GetShape(key))
		}
	}
}
