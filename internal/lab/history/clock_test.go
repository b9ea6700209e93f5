package history

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// getFastTime is node 2's clock in milliseconds. It starts 200 ms ahead and gains 0.5 ms a second.
func getFastTime(milliseconds int) int { return milliseconds + 200 + milliseconds/2000 }

func getExactTime(milliseconds int) int { return milliseconds }

// writeClockSamples writes a sample for each of 1,000 seconds. The round trip is
// asymmetric, and takes 4 ms except during a congestion of ten seconds.
func writeClockSamples(t *testing.T, directory string, node int, getLocalTime func(int) int) {
	t.Helper()
	log, err := OpenLog[ClockSample](filepath.Join(directory, fmt.Sprint(node, ClockSuffix)))
	requireNoError(t, err)
	for now := 1000; now <= 1_000_000; now += 1000 {
		returnDelay := 3
		if now/10_000 == 50 {
			returnDelay = 800
		}
		log.Append(ClockSample{
			Sent:      time.Duration(getLocalTime(now-1)) * time.Millisecond,
			Reference: time.Duration(now) * time.Millisecond,
			Received:  time.Duration(getLocalTime(now+returnDelay)) * time.Millisecond,
		})
	}
	requireNoError(t, log.Close())
}

func TestMeasuredOffsetsSeparateDriftFromViolations(t *testing.T) {
	// Node 2 holds EX with number 10 from 400 s to 505 s of the reference clock, and is then 452 ms ahead.
	holder := fmt.Sprintf("%d 2 request EX; %d 2 granted 10; %d 2 release;",
		getFastTime(400_000), getFastTime(400_001), getFastTime(505_000))
	for _, test := range []struct {
		name                  string
		grantTime, sequence   int
		uncorrected, expected Promise
	}{
		{name: "handoff from the fast node", grantTime: 505_001, sequence: 11, uncorrected: Exclusion},
		{name: "overlap of 30 ms", grantTime: 504_970, sequence: 11, uncorrected: Exclusion, expected: Exclusion},
		{name: "lower number that the offset hides", grantTime: 400_030, sequence: 9, expected: Sequence},
		{name: "handoff to the fast node", grantTime: 399_999, sequence: 9},
	} {
		t.Run(test.name, func(t *testing.T) {
			script := holder + fmt.Sprintf("%[1]d 1 request EX; %[1]d 1 granted %[2]d; %[1]d 1 release",
				test.grantTime, test.sequence)
			directory := writeScript(t, Session{ClockUncertainty: 100 * time.Millisecond}, script)
			requireViolation(t, directory, test.uncorrected)
			writeClockSamples(t, directory, 1, getExactTime)
			writeClockSamples(t, directory, 2, getFastTime)
			requireViolation(t, directory, test.expected)
		})
	}
}

func TestCorrectionStaysWithinItsErrorBound(t *testing.T) {
	getSteppedTime := func(milliseconds int) int { return milliseconds + milliseconds/600_500*300 }
	for _, getLocalTime := range []func(int) int{getFastTime, getSteppedTime} {
		directory := t.TempDir()
		writeClockSamples(t, directory, 1, getLocalTime)
		correction, err := readClockCorrection(filepath.Join(directory, "1"+SessionSuffix))
		requireNoError(t, err)
		bound, previous := correction.getError(0, 1101*time.Second), time.Duration(0)
		for now := 50; now < 1_100_000; now += 50 {
			corrected := correction.CorrectTime(time.Duration(getLocalTime(now)) * time.Millisecond)
			if (corrected-time.Duration(now)*time.Millisecond).Abs() > bound || corrected < previous {
				t.Fatalf("%d ms is corrected to %v after %v, with an error bound of %v",
					now, corrected, previous, bound)
			}
			previous = corrected
		}
	}
}

func TestCheckRejectsUnorderedClockSamples(t *testing.T) {
	directory := writeScript(t, Session{}, firstHoldsEX)
	writeClockSamples(t, directory, 1, func(milliseconds int) int { return milliseconds % 5500 })
	if _, err := Check(t.Context(), directory); err == nil || !strings.Contains(err.Error(), "sample 6") {
		t.Errorf("Check = %v, expected an error that names sample 6", err)
	}
}
