package knownissue

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

const (
	markerVariable  = "LOFTLOCK_TEST_MARKER"
	outcomeVariable = "LOFTLOCK_TEST_OUTCOME"
)

func TestMarkers(t *testing.T) {
	if marker := os.Getenv(markerVariable); marker != "" {
		map[string]func(*testing.T, string){"expect": ExpectFailure, "allow": AllowFailure}[marker](t, "two holders")
		switch outcome := os.Getenv(outcomeVariable); outcome {
		case "pass":
		case "skip":
			t.Skip("needs root")
		case "second failure":
			t.Error("two holders")
			t.Error("lost data")
		case "failure of subtest":
			t.Run("subtest", func(t *testing.T) { t.Error("lost data") })
			t.Error("two holders")
		case "panic":
			t.Error("two holders")
			panic("two holders")
		case "exit":
			t.Error("two holders")
			os.Exit(1)
		case "diagnostics":
			t.Error("the history has\ntwo holders")
			Logf(t, "node %d has started", 1)
		case "match in diagnostics":
			t.Error("lost data")
			fmt.Fprintln(t.Output(), "two holders")
		default:
			t.Fatal(outcome)
		}
		return
	}
	for _, c := range []struct {
		marker, outcome, expectedOutput string
		isFailureExpected               bool
	}{
		{"expect", "two holders", "known issue: ", false},
		{"expect", "another failure", "does not match", true},
		{"expect", "second failure", "does not match", true},
		{"expect", "failure of subtest", "does not match", true},
		{"expect", "panic", "did not end normally", true},
		{"expect", "exit", "did not end normally", true},
		{"expect", "diagnostics", "known issue: two holders", false},
		{"expect", "match in diagnostics", "does not match", true},
		{"expect", "pass", "no longer shows", true},
		{"expect", "skip", "needs root", false},
		{"allow", "two holders", "known issue: ", false},
		{"allow", "another failure", "does not match", true},
		{"allow", "pass", "did not show", false},
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarkers$")
		command.Env = append(os.Environ(), markerVariable+"="+c.marker, outcomeVariable+"="+c.outcome)
		output, err := command.CombinedOutput()
		if (err != nil) != c.isFailureExpected || !strings.Contains(string(output), c.expectedOutput) {
			t.Errorf("%+v: got error %v and output:\n%s", c, err, output)
		}
	}
}
