package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// maxFenceDelay leaves the agent time to finish before the daemon's timeout.
const maxFenceDelay = fence.DefaultAgentTimeout - fenceTimeout

// FenceTiming makes the local fence agent behave like a slow or a broken power switch.
type FenceTiming struct {
	// FailureDuration is the time, from the first attempt to fence a node, for which every attempt fails.
	FailureDuration time.Duration `json:"failure_duration_ns,omitempty"`
	// Delay is the time for which an attempt that succeeds waits before it kills the node's processes.
	Delay time.Duration `json:"delay_ns,omitempty"`
}

func (t FenceTiming) validate(usesAgent bool) error {
	switch {
	case t.Delay < 0 || t.Delay > maxFenceDelay:
		return fmt.Errorf("the fence delay is %v: expected 0 to %v", t.Delay, maxFenceDelay)
	case t.FailureDuration < 0:
		return fmt.Errorf("the fence failure duration is %v: expected at least 0", t.FailureDuration)
	case t != FenceTiming{} && !usesAgent:
		return errors.New("a fence delay or failure needs the fence method agent")
	}
	return nil
}

func (l layout) getFenceTimingPath() string { return filepath.Join(string(l), "fence-timing.json") }

// getFenceStartPath returns the file with the boot clock time of the first attempt of an unfinished fence.
func (l layout) getFenceStartPath(number int) string { return l.getNodePath(number, "fence-start") }

func (l layout) writeFenceTiming(timing FenceTiming) error {
	if timing == (FenceTiming{}) {
		return removeIfPresent(l.getFenceTimingPath())
	}
	content, err := json.Marshal(timing)
	if err != nil {
		return err
	}
	return replaceFile(l.getFenceTimingPath(), content)
}

// applyFenceTiming fails or delays an attempt to fence node number.
func (l layout) applyFenceTiming(ctx context.Context, number int) error {
	var timing FenceTiming
	content, err := os.ReadFile(l.getFenceTimingPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, json.Unmarshal(content, &timing)); err != nil {
		return fmt.Errorf("read %s: %w", l.getFenceTimingPath(), err)
	}
	startTime, hasStarted := readBootTime(l.getFenceStartPath(number))
	if !hasStarted {
		startTime = boottime.Now()
		if err := replaceFile(l.getFenceStartPath(number), []byte(startTime.String())); err != nil {
			return err
		}
	}
	if boottime.Now()-startTime < timing.FailureDuration {
		return fmt.Errorf("the agent is set to fail for %v after the first attempt", timing.FailureDuration)
	}
	if err := sleep(ctx, timing.Delay); err != nil {
		return err
	}
	return removeIfPresent(l.getFenceStartPath(number))
}

func readBootTime(path string) (value time.Duration, ok bool) {
	content, _ := os.ReadFile(path)
	value, err := time.ParseDuration(string(content))
	return value, err == nil
}
