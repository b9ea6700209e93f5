package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// ClockSuffix ends the name of a log of ClockSample values. It corrects the
	// times of the files whose names differ from it only in the suffix.
	ClockSuffix = ".clock"
	// driftDivisor bounds the drift between two clocks to 1,000 ppm: NTP slews each by at most 500.
	driftDivisor = 1000
)

// ClockSample is one comparison with the reference clock, which read Reference
// at some moment between the local times Sent and Received.
type ClockSample struct {
	Sent      time.Duration `json:"sent_ns"`
	Reference time.Duration `json:"reference_ns"`
	Received  time.Duration `json:"received_ns"`
}

// GetError returns the bound on the error of GetOffset.
func (s ClockSample) GetError() time.Duration { return (s.Received - s.Sent + 1) / 2 }

// GetOffset returns the reference time minus the local time.
func (s ClockSample) GetOffset() time.Duration { return s.Reference - s.getMidpoint() }

func (s ClockSample) getMidpoint() time.Duration { return s.Sent + (s.Received-s.Sent)/2 }

// getErrorAt returns the bound on the error of GetOffset at another local time.
func (s ClockSample) getErrorAt(local time.Duration) time.Duration {
	return s.GetError() + (local-s.getMidpoint()).Abs()/driftDivisor
}

// ClockCorrection maps one process's times to the reference clock, by linear
// interpolation between samples. The zero value changes no time.
type ClockCorrection struct {
	// samples holds those that are more precise than any other sample is at their time.
	samples []ClockSample
	// stepError is the largest change of the offset that drift cannot explain.
	stepError time.Duration
}

// readClockCorrection returns the correction for the file at path.
func readClockCorrection(path string) (correction ClockCorrection, err error) {
	path = strings.TrimSuffix(path, filepath.Ext(path)) + ClockSuffix
	samples, err := readLog[ClockSample](path)
	if errors.Is(err, fs.ErrNotExist) {
		return correction, nil
	}
	var previous ClockSample
	for index, sample := range samples {
		isOrdered := previous.Received < sample.Sent && sample.Sent <= sample.Received &&
			previous.Reference < sample.Reference
		if !isOrdered || max(sample.Received, sample.Reference) >= maxTime {
			return correction, fmt.Errorf("%s: the times of sample %d are out of order or out of range", path, index+1)
		}
		change := (sample.GetOffset() - previous.GetOffset()).Abs()
		tolerance := sample.GetError() + previous.getErrorAt(sample.getMidpoint())
		if index > 0 && change > tolerance {
			correction.stepError = max(correction.stepError, change+tolerance)
		}
		correction.addSample(sample)
		previous = sample
	}
	return correction, err
}

func (c *ClockCorrection) addSample(sample ClockSample) {
	for len(c.samples) > 0 {
		last := c.samples[len(c.samples)-1]
		if last.getErrorAt(sample.getMidpoint()) < sample.GetError() {
			return
		}
		if sample.getErrorAt(last.getMidpoint()) >= last.GetError() {
			break
		}
		c.samples = c.samples[:len(c.samples)-1]
	}
	c.samples = append(c.samples, sample)
}

// CorrectTime returns the reference time at local. It keeps the order of times, and zero, which means "never".
func (c *ClockCorrection) CorrectTime(local time.Duration) time.Duration {
	if len(c.samples) == 0 || local == 0 {
		return local
	}
	index, _ := slices.BinarySearchFunc(c.samples, local, func(sample ClockSample, local time.Duration) int {
		return cmp.Compare(sample.getMidpoint(), local)
	})
	if index == 0 || index == len(c.samples) {
		return min(max(local+c.samples[max(index-1, 0)].GetOffset(), 1), maxTime-1)
	}
	before, after := c.samples[index-1], c.samples[index]
	fraction := float64(local-before.getMidpoint()) / float64(after.getMidpoint()-before.getMidpoint())
	return before.Reference + time.Duration(fraction*float64(after.Reference-before.Reference))
}

// getError bounds the error of CorrectTime between the local times start and end. It needs a sample.
func (c *ClockCorrection) getError(start, end time.Duration) time.Duration {
	first, last := c.samples[0], c.samples[len(c.samples)-1]
	bound := max(first.getErrorAt(min(start, first.Sent)), last.getErrorAt(max(end, last.Received)))
	for index, after := range c.samples[1:] {
		before := c.samples[index]
		middle := before.getMidpoint() + (after.getMidpoint()-before.getMidpoint())/2
		bound = max(bound, before.getErrorAt(middle), after.getErrorAt(middle))
	}
	return bound + c.stepError
}

// correctSession corrects the times of session, and replaces its assumed uncertainty with the measured one.
func (c *ClockCorrection) correctSession(session *Session) {
	if len(c.samples) == 0 {
		return
	}
	// The errors of two sessions add up, and the checker uses the largest uncertainty of any.
	session.ClockUncertainty = 2 * c.getError(session.Start, session.AliveUntil)
	session.Start = c.CorrectTime(session.Start)
	session.ValidUntil = c.CorrectTime(session.ValidUntil)
	session.AliveUntil = c.CorrectTime(session.AliveUntil)
}
