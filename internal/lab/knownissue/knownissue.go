// Package knownissue marks tests that show an open bug. docs/known-issues.md lists each of them.
//
// A marked test runs in a child process. If it fails there with only the bug's messages, it is reported as skipped.
// The output of t.Log looks like that of t.Error, so a marked test and its fixtures write diagnostics with Logf.
package knownissue

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// childVariable is the environment variable that names the test for which a child process was started.
const childVariable = "LOFTLOCK_KNOWN_ISSUE"

// ExpectFailure requires that the rest of the test fails, and that each of its messages matches the regular expression pattern.
// It must be the test's first statement, except for t.Parallel.
func ExpectFailure(t *testing.T, pattern string) {
	t.Helper()
	if os.Getenv(childVariable) != t.Name() {
		runChild(t, pattern)
		t.Fatal("the known issue no longer shows: remove the call of ExpectFailure and the line in docs/known-issues.md")
	}
}

// AllowFailure is ExpectFailure for a race: the rest of the test may also pass.
func AllowFailure(t *testing.T, pattern string) {
	t.Helper()
	if os.Getenv(childVariable) != t.Name() {
		runChild(t, pattern)
		t.Skip("the known issue did not show in this run")
	}
}

// runChild runs the test in a child process. It returns only if the test passed there.
func runChild(t *testing.T, pattern string) {
	t.Helper()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var levels []string
	for level := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(level)+"$")
	}
	command := exec.CommandContext(t.Context(), executable, "-test.v", "-test.timeout=10m", "-test.run="+strings.Join(levels, "/"))
	command.Env = append(os.Environ(), childVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	var exitError *exec.ExitError
	switch {
	case errors.As(err, &exitError):
		line, err := matchFailure(string(output), exitError.ExitCode(), regexp.MustCompile(pattern))
		if err != nil {
			t.Fatalf("%v\nThe whole output is:\n%s", err, output)
		}
		t.Skipf("known issue: %s", line)
	case err != nil:
		t.Fatal(err)
	case strings.Contains(string(output), "--- SKIP: "+t.Name()+" ("):
		t.Skipf("the test was skipped:\n%s", output)
	case !strings.Contains(string(output), "--- PASS: "+t.Name()+" ("):
		t.Fatalf("the child process did not run the test:\n%s", output)
	}
}
