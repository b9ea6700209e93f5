package mountspeed

import (
	"crypto/rand"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var (
	targetsFlag   = flag.String("targets", "bare,bindfs,mount", "the file systems to compare, separated by commas")
	fileAgeFlag   = flag.Duration("file-age", 0, "the time from the creation of a row's files to their first use")
	warmDelayFlag = flag.Duration("warm-delay", 1200*time.Millisecond, "the idle time before the timed run of a warm row")
)

// comparison is one source, and the file systems through which it is accessed.
type comparison struct {
	source string
	mounts *mountSet
	// rootsByTarget has the path of the source on each node.
	rootsByTarget map[string][]string
}

func startBindfs(b *testing.B, source string) (mountpoints []string) {
	for range benchmarkNodeCount {
		mountpoint := createPublicDirectory(b)
		command := exec.Command("bindfs", "-f", source, mountpoint)
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
		requireNoError(b, localcluster.StartFromPermanentThread(command))
		b.Cleanup(func() { requireNoError(b, errors.Join(unix.Unmount(mountpoint, unix.MNT_DETACH), command.Wait())) })
		clustertest.WaitUntil(b, "bindfs is mounted", func() bool {
			isMounted, _ := mountinfo.Mounted(mountpoint) // After an error the wait times out.
			return isMounted
		})
		mountpoints = append(mountpoints, mountpoint)
	}
	return mountpoints
}

func startComparison(b *testing.B) *comparison {
	c := &comparison{source: createPublicDirectory(b), rootsByTarget: map[string][]string{}}
	c.mounts = startMounts(b, benchmarkNodeCount, c.source, strings.Fields(*mountFlagsFlag)...)
	for target := range strings.SplitSeq(*targetsFlag, ",") {
		switch target {
		case "bare":
			c.rootsByTarget[target] = slices.Repeat([]string{c.source}, benchmarkNodeCount)
		case "bindfs":
			c.rootsByTarget[target] = startBindfs(b, c.source)
		case "mount":
			c.rootsByTarget[target] = c.mounts.mountpoints
		default:
			b.Fatalf("-targets has %q: expected bare, bindfs or mount", target)
		}
	}
	return c
}

// BenchmarkWorkloads reports the median time of each target, and the mount's requests and lock operations. An iteration
// visits all targets, so that other load affects them alike. Each run has new files, which are in the source's page cache.
func BenchmarkWorkloads(b *testing.B) {
	skipWithoutMountCapability(b)
	for _, row := range workloads {
		b.Run(row.name, func(b *testing.B) { runRow(b, row, false) })
		if row.hasWarmRow {
			b.Run(row.name+"-warm", func(b *testing.B) { runRow(b, row, true) })
		}
	}
}

func runRow(b *testing.B, row workload, isWarm bool) {
	if _, err := exec.LookPath(row.program); row.program != "" && err != nil {
		b.Skip(err)
	}
	c := startComparison(b)
	samplesByUnit := map[string][]float64{}
	for b.Loop() {
		for target := range c.rootsByTarget {
			paths := c.prepareRun(b, row, target, isWarm)
			requestCounts, operationCount := c.mounts.countRequests(), c.mounts.countLockOperations(b)
			startTime := time.Now()
			requireNoError(b, row.run(paths))
			measurements := map[string]float64{target + "-ms": time.Since(startTime).Seconds() * 1000}
			if target == "mount" {
				currentCounts := c.mounts.countRequests()
				measurements["requests"] = float64(sumCounts(currentCounts) - sumCounts(requestCounts))
				if *showCostsFlag {
					b.Log(costs(currentCounts).subtract(requestCounts))
				}
				measurements["lock-ops"] = float64(c.mounts.countLockOperations(b) - operationCount)
			}
			for unit, value := range measurements {
				samplesByUnit[unit] = append(samplesByUnit[unit], value)
			}
		}
	}
	for unit, samples := range samplesByUnit {
		slices.Sort(samples)
		b.ReportMetric((samples[len(samples)/2]+samples[(len(samples)-1)/2])/2, unit)
	}
	b.ReportMetric(0, "ns/op")
}

// prepareRun returns the paths of a new directory on target.
func (c *comparison) prepareRun(b *testing.B, row workload, target string, isWarm bool) (paths []string) {
	name := rand.Text()
	directory := filepath.Join(c.source, name)
	requireNoError(b, errors.Join(os.Mkdir(directory, 0o755), os.Chmod(directory, 0o777)))
	if row.populate != nil {
		requireNoError(b, row.populate(directory))
		if target == "mount" { // No other target depends on it.
			time.Sleep(*fileAgeFlag)
		}
	}
	for _, root := range c.rootsByTarget[target] {
		paths = append(paths, filepath.Join(root, name))
	}
	if row.prepare != nil {
		requireNoError(b, row.prepare(paths))
	}
	if isWarm {
		requireNoError(b, row.run(paths))
	}
	if isWarm && target != "bare" {
		time.Sleep(*warmDelayFlag)
	}
	return paths
}

func sumCounts(counts map[string]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}
