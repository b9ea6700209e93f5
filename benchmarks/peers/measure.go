package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// drainTimeout bounds the wait for the last answers of a measurement.
const drainTimeout = time.Minute

// measurement is the result of one trial. Latencies are those of granted open-loop acquires.
type measurement struct {
	OpsPerSecond          float64 `json:"ops_per_second"`
	AcquiresPerSecond     float64 `json:"acquires_per_second"`
	OpsPerServerCPUSecond float64 `json:"ops_per_server_cpu_second"`
	OpsPerTotalCPUSecond  float64 `json:"ops_per_total_cpu_second"`
	ServerCores           float64 `json:"server_cores"`
	ClientCores           float64 `json:"client_cores"`
	RefusedFraction       float64 `json:"refused_fraction"`
	RemoteFraction        float64 `json:"remote_fraction,omitempty"`
	CheckedGrantCount     int64   `json:"checked_grant_count"`
	AcquireP50            float64 `json:"acquire_p50_us,omitempty"`
	AcquireP99            float64 `json:"acquire_p99_us,omitempty"`
	AcquireP999           float64 `json:"acquire_p999_us,omitempty"`
}

// reading is the state of a trial at one time.
type reading struct {
	counters
	time, serverCPU, clientCPU time.Duration
}

// measure runs one trial with Poisson arrivals of acquireRate per second, or
// saturated if that is 0. It fails if two conflicting locks are held on one name.
func (s *system) measure(
	ctx context.Context, sequences [][]int32, sharedFraction, acquireRate float64,
) (measurement, error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.Warmup+s.options.Duration+drainTimeout)
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	t := &trial{system: s, sharedFraction: sharedFraction, holders: make([]atomic.Int32, len(s.names)), fail: fail}
	var clients []*client
	for index, sequence := range sequences {
		c := newClient(t, index, sequence)
		var err error
		if c.connection, err = s.connect(ctx, c); err != nil {
			return measurement{}, err
		}
		defer c.connection.Close()
		clients = append(clients, c)
	}
	t.children = listChildren()
	runtime.GC()
	t.start = boottime.Now() + s.options.Warmup
	t.end = t.start + s.options.Duration
	var group sync.WaitGroup
	for _, c := range clients {
		group.Go(func() {
			if err := c.generateLoad(ctx, acquireRate/float64(len(clients))); err != nil {
				fail(err)
			}
		})
	}
	first, last := t.takeReading(ctx, t.start, clients), t.takeReading(ctx, t.end, clients)
	group.Wait()
	if ctx.Err() != nil {
		return measurement{}, context.Cause(ctx)
	}
	if last.grants == first.grants {
		return measurement{}, fmt.Errorf("no lock was granted in %v", s.options.Duration)
	}
	result := summarizeTrial(first, last, clients)
	if result.RemoteFraction < s.minRemoteFraction {
		return result, fmt.Errorf("the remote fraction is %.2f: expected at least %.2f", result.RemoteFraction, s.minRemoteFraction)
	}
	return result, nil
}

// generateLoad sends acquires until the trial ends, and then releases every lock.
func (c *client) generateLoad(ctx context.Context, acquireRate float64) error {
	if acquireRate == 0 {
		c.update(func() { c.isSaturating = true })
		sleepUntil(ctx, c.trial.end)
	} else if err := c.scheduleArrivals(ctx, acquireRate); err != nil {
		return err
	}
	c.update(func() { c.isSaturating, c.isDraining = false, true })
	select {
	case <-c.drained:
	case <-ctx.Done():
	}
	return nil
}

// scheduleArrivals waits on a timerfd, because Go rounds an idle process's timers up to 1 ms.
func (c *client) scheduleArrivals(ctx context.Context, acquireRate float64) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("timerfd_create: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	random := rand.New(rand.NewPCG(c.trial.system.options.Seed, ^uint64(c.index)))
	var expirations [8]byte
	for next := boottime.Now(); next < c.trial.end && ctx.Err() == nil; {
		if next > boottime.Now() {
			setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(next))}
			if err := unix.TimerfdSettime(descriptor, unix.TFD_TIMER_ABSTIME, &setting, nil); err != nil {
				return fmt.Errorf("timerfd_settime: %w", err)
			}
			if _, err := timer.Read(expirations[:]); err != nil {
				return err
			}
		}
		c.update(func() {
			for limit := min(boottime.Now(), c.trial.end); next <= limit; {
				c.arrivals = append(c.arrivals, next)
				next += time.Duration(random.ExpFloat64() / acquireRate * float64(time.Second))
			}
		})
	}
	return nil
}

func sleepUntil(ctx context.Context, deadline time.Duration) {
	select {
	case <-time.After(deadline - boottime.Now()):
	case <-ctx.Done():
	}
}

// takeReading waits until due and then reads the counters and CPU times.
func (t *trial) takeReading(ctx context.Context, due time.Duration, clients []*client) reading {
	sleepUntil(ctx, due)
	serverCPU := t.system.getServerCPUTime(t.children)
	result := reading{serverCPU: serverCPU, clientCPU: getCPUTime(os.Getpid()), time: boottime.Now()}
	for _, c := range clients {
		c.mutex.Lock()
		result.grants += c.counters.grants
		result.releases += c.counters.releases
		result.refusals += c.counters.refusals
		result.remoteOperations += c.counters.remoteOperations
		c.mutex.Unlock()
	}
	return result
}

func summarizeTrial(first, last reading, clients []*client) measurement {
	latencies := newHistogram()
	for _, c := range clients {
		latencies.Merge(c.latencies)
	}
	getMicroseconds := func(percentile float64) float64 {
		if latencies.TotalCount() == 0 {
			return 0
		}
		return float64(latencies.ValueAtPercentile(percentile)) / 1000
	}
	grants, refusals := float64(last.grants-first.grants), float64(last.refusals-first.refusals)
	operations, seconds := grants+float64(last.releases-first.releases), (last.time - first.time).Seconds()
	serverSeconds, clientSeconds := (last.serverCPU - first.serverCPU).Seconds(), (last.clientCPU - first.clientCPU).Seconds()
	return measurement{
		OpsPerSecond:          operations / seconds,
		AcquiresPerSecond:     (grants + refusals) / seconds,
		OpsPerServerCPUSecond: operations / serverSeconds,
		OpsPerTotalCPUSecond:  operations / (serverSeconds + clientSeconds),
		ServerCores:           serverSeconds / seconds,
		ClientCores:           clientSeconds / seconds,
		RefusedFraction:       refusals / (grants + refusals),
		RemoteFraction:        float64(last.remoteOperations-first.remoteOperations) / operations,
		CheckedGrantCount:     last.grants,
		AcquireP50:            getMicroseconds(50),
		AcquireP99:            getMicroseconds(99),
		AcquireP999:           getMicroseconds(99.9),
	}
}
