package report

import (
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
