package bytesize

import (
	"math"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
	"pgregory.net/rapid"
)

func TestParse(t *testing.T) {
	for text, expected := range map[string]Size{
		"1.5GB": 1_500_000_000, "64MiB": 64 << 20, "64mib": 64 << 20, "2 kb": 2000, "0": 0, "010": 10,
		"4096": 4096, "17B": 17, ".5KiB": 512, "1.1GB": 1_100_000_000, "0.1KiB": 102, "9223372036854775807": math.MaxInt64,
	} {
		if actual, err := Parse(" " + text + "\r\n"); err != nil || actual != expected {
			t.Errorf("Parse(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for text, expected := range map[string]string{
		"": "expected a non-negative", "GB": "expected a non-negative", "-1MB": "expected a non-negative", "1.2.3MB": "expected a non-negative",
		"1G": "unknown unit", "1e3": "unknown unit", "1,5GB": "unknown unit", "9999999TiB": "exceeds",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned error %v; expected it to contain %q", text, err, expected)
		}
	}
}

func TestStringAndFormat(t *testing.T) {
	for size, expected := range map[Size][2]string{
		0: {"0B", "0B"}, 999: {"999B", "999B"}, 64 * MiB: {"64MiB", "67.1MB"}, 1500 * MB: {"1.5GB", "1.5GB"},
		999_999: {"999999B", "1MB"}, 100 * MB: {"100MB", "100MB"}, 1050 * MB: {"1.05GB", "1.05GB"},
	} {
		if actual := [2]string{size.String(), Format(int64(size))}; actual != expected {
			t.Errorf("String and Format of %d = %q, expected %q", int64(size), actual, expected)
		}
	}
}

func TestStringRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := Size(rapid.Int64Range(0, 1<<22).Draw(t, "count")) * rapid.SampledFrom([]Size{1, 10, 256, KB, MiB, GB, TiB}).Draw(t, "unit")
		if actual, err := Parse(size.String()); err != nil || actual != size {
			t.Fatalf("Parse(%q) = %d, %v; expected %d", size, actual, err, int64(size))
		}
	})
}

func TestTOMLAcceptsStringsAndIntegers(t *testing.T) {
	var document struct{ Text, Integer Size }
	if _, err := toml.Decode("Text = '1.5gb'\nInteger = 4096", &document); err != nil || document.Text != 1500*MB || document.Integer != 4096 {
		t.Fatalf("decoded %+v, %v", document, err)
	}
}
