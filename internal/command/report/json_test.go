package report

import (
	"bytes"
	"strings"
	"testing"
)

func TestJSONEscapesTerminalControls(t *testing.T) {
	var output strings.Builder
	const expected = `"é \u007f\u009b\u202e\udb40\udc41"` + "\n"
	if err := WriteJSON(&output, "é \x7f\u009b\u202e\U000e0041", ""); err != nil || output.String() != expected {
		t.Fatalf("WriteJSON printed %q with error %v, expected %q", output.String(), err, expected)
	}
}

func TestWriteJSONRepeatsIdentifiersAsStrings(t *testing.T) {
	const expected = `{"command":"{\"ticket\":1","sequence":144115188075855873,"sequence_string":"144115188075855873"}` + "\n"
	var output bytes.Buffer
	err := WriteJSON(&output, map[string]any{"command": `{"ticket":1`, "sequence": uint64(1<<57 + 1)}, "")
	if err != nil || output.String() != expected {
		t.Fatalf("WriteJSON printed %q with error %v, expected %q", output.String(), err, expected)
	}
}
