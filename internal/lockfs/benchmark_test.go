package lockfs

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

const (
	benchmarkReadBytes = 1 << 20
	blockFrameCount    = 25
)

// BenchmarkFrameSequence reads a frame sequence through a mount with locks and
// through one without. An iteration starts both mounts and reads the sequence
// twice: first without any cached lock, and then with all. The mounts alternate
// every blockFrameCount frames, so that other load affects both alike. The source
// is in the page cache, so no storage latency hides the cost of the locks.
func BenchmarkFrameSequence(b *testing.B) {
	skipWithoutFUSE(b)
	for _, sequence := range []struct{ frameBytes, frameCount int }{{12 << 20, 100}, {2 << 20, 400}, {128 << 10, 2000}} {
		b.Run(fmt.Sprintf("%dKiB", sequence.frameBytes>>10), func(b *testing.B) {
			f := &fixture{TB: b, cluster: clustertest.Start(b, localcluster.Options{NodeCount: nodeCount}), source: b.TempDir()}
			frame := make([]byte, sequence.frameBytes)
			_, err := rand.NewChaCha8([32]byte{}).Read(frame)
			f.check(errors.Join(err, os.MkdirAll(filepath.Dir(getFramePath(f.source, 0)), 0o755)))
			for index := range sequence.frameCount {
				f.check(os.WriteFile(getFramePath(f.source, index), frame, 0o644))
			}
			// Microseconds per frame, by run.
			var source []float64
			var locked, unlocked [2][]float64
			for b.Loop() {
				source = append(source, f.readFrames(f.source, 0, sequence.frameCount, sequence.frameBytes)/float64(sequence.frameCount))
				mounts := []*mountProcess{f.startMount(1, b.TempDir()), f.startMount(1, b.TempDir(), "--no-locks")}
				for pass := range locked {
					var perFrame [2]float64
					for block := range sequence.frameCount / blockFrameCount {
						for _, index := range []int{block % 2, 1 - block%2} {
							perFrame[index] += f.readFrames(mounts[index].mountpoint, block*blockFrameCount, blockFrameCount, sequence.frameBytes) / float64(sequence.frameCount)
						}
					}
					locked[pass], unlocked[pass] = append(locked[pass], perFrame[0]), append(unlocked[pass], perFrame[1])
				}
				for _, mount := range mounts {
					f.check(mount.command.Process.Signal(syscall.SIGTERM))
					f.waitForExit(mount)
				}
			}
			b.Logf("source, µs per frame: %.0f", source)
			for pass, name := range []string{"first", "second"} {
				b.Logf("%s pass with locks: %.0f", name, locked[pass])
				b.Logf("%s pass without:    %.0f", name, unlocked[pass])
				b.ReportMetric(getMedianOverhead(locked[pass], unlocked[pass]), "%overhead-"+name)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func getFramePath(root string, index int) string {
	return filepath.Join(root, "show", "shot", fmt.Sprintf("beauty.%04d.exr", 1001+index))
}

// getMedianOverhead returns the median over the pairs of runs, in percent.
func getMedianOverhead(locked, unlocked []float64) float64 {
	var overheads []float64
	for index := range locked {
		overheads = append(overheads, 100*(locked[index]/unlocked[index]-1))
	}
	slices.Sort(overheads)
	return (overheads[len(overheads)/2] + overheads[(len(overheads)-1)/2]) / 2
}

// readFrames returns the total microseconds for open, fstat, reading to the end and close.
func (f *fixture) readFrames(root string, firstIndex, frameCount, frameBytes int) float64 {
	buffer := make([]byte, benchmarkReadBytes)
	start := time.Now()
	for index := firstIndex; index < firstIndex+frameCount; index++ {
		file, err := os.Open(getFramePath(root, index))
		f.check(err)
		_, statErr := file.Stat()
		// The wrappers hide the methods that would bypass buffer.
		length, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{file}, buffer)
		if f.check(errors.Join(statErr, err, file.Close())); length != int64(frameBytes) {
			f.Fatalf("frame %d has %d bytes: expected %d", index, length, frameBytes)
		}
	}
	return float64(time.Since(start).Microseconds())
}
