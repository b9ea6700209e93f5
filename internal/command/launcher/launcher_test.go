package launcher

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Package lockrun tests the launcher's behavior, through the executable.

func TestLauncherIsInitializedBeforeUnicode(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || slices.Contains(strings.Fields(string(output)), "unicode") {
		t.Fatalf("error %v; the dependencies must not include unicode:\n%s", err, output)
	}
}
