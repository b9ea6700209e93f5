package knownissue

import (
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
