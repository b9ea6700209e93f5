// Package top implements `loftlock top`, a periodically refreshed view of a cluster.
package top

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
)

// Options configures Run.
type Options struct {
	GetStatus     func(context.Context) (loftlock.ClusterStatus, error)
	Input, Output *os.File
	Interval      time.Duration
	// Count is the number of refreshes; zero is no limit.
	Count  uint
	IsJSON bool
}

// sample is the outcome of one GetStatus.
type sample struct {
	status *loftlock.ClusterStatus
	time   time.Time
	err    error
}

// history turns successive samples into frames.
type history struct {
	frame    report.TopFrame
	lastTime time.Time
}

func (h *history) addSample(next sample) {
	h.frame.Previous, h.frame.Current, h.frame.Elapsed = h.frame.Current, next.status, next.time.Sub(h.lastTime)
	h.lastTime = next.time
}

// Run refreshes until ctx ends, the user quits or Count is reached. It takes over
// the screen if Output is a terminal and Count and IsJSON are not set; then only
// a failure of the first query is an error. Otherwise it prints report after report.
func Run(ctx context.Context, options Options) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	samples := make(chan sample)
	go collectSamples(ctx, options, samples)
	if options.Count == 0 && !options.IsJSON && isInteractive(options.Output) {
		return runScreen(options, samples)
	}
	var statuses history
	for next := range samples {
		err := next.err
		switch {
		case err != nil:
		case options.IsJSON:
			err = report.WriteJSON(options.Output, next.status, "")
		default:
			statuses.addSample(next)
			_, err = fmt.Fprintf(options.Output, "%s\n%s\n\n",
				next.time.Format(time.RFC3339), strings.Join(report.FormatTop(statuses.frame), "\n"))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// collectSamples closes samples when ctx ends or after options.Count of them.
func collectSamples(ctx context.Context, options Options, samples chan<- sample) {
	defer close(samples)
	ticker := time.NewTicker(options.Interval)
	defer ticker.Stop()
	for sampleCount := uint(1); ; sampleCount++ {
		status, err := options.GetStatus(ctx)
		if ctx.Err() != nil {
			return
		}
		select {
		case samples <- sample{&status, time.Now(), err}:
		case <-ctx.Done():
		}
		if sampleCount == options.Count {
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
