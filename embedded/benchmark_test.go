package embedded_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
)

// createFrames returns the frames of groupCount locally mastered groups in
// random order. Each file's open lock is held.
func (f *fixture) createFrames(b *testing.B, groupCount int) (targets []loftlock.Resource) {
	for group := range groupCount {
		prefix := fmt.Sprintf("/projects/feature/sequences/%s/shots/shot_%04d/lighting/renders/version_012/beauty/full_resolution/beauty.10", b.Name(), group)
		f.createResource(b, prefix+"00.exr", embeddedNode)
		for frame := range 100 {
			file := loftlock.File{Path: fmt.Sprintf("%s%02d.exr", prefix, frame)}
			f.acquireLock(b, f.local, file.Resource(loftlock.Open), loftlock.PR)
			targets = append(targets, file.Resource(loftlock.Write))
		}
	}
	rand.Shuffle(len(targets), func(first, second int) { targets[first], targets[second] = targets[second], targets[first] })
	return targets
}

// reportOperations reports the time of one operation, of which an iteration has two.
func reportOperations(b *testing.B) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(2*b.N), "ns/operation")
}

// BenchmarkLocalMaster measures the public API on locks that the embedded node masters.
func BenchmarkLocalMaster(b *testing.B) {
	f := startFixture(b)
	ctx := b.Context()
	for _, groupCount := range []int{1, 1000} {
		targets := f.createFrames(b, groupCount)
		runLocks := func(name string, release func(*loftlock.Lock) error) {
			b.Run(fmt.Sprintf("%s/files=%d", name, len(targets)), func(b *testing.B) {
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					lock, err := f.local.Lock(ctx, targets[index%len(targets)], loftlock.EX)
					if err != nil || lock.Path() != 0 || release(lock) != nil {
						b.Fatalf("expected a local grant and its release; the lock's error is %v", err)
					}
				}
				reportOperations(b)
			})
		}
		runLocks("Unlock", func(lock *loftlock.Lock) error { return lock.Unlock(ctx) })
		runLocks("UnlockAsync", (*loftlock.Lock).UnlockAsync)
	}
	lock := f.acquireLock(b, f.local, f.createResource(b, "/converted", embeddedNode), loftlock.NL)
	b.Run("Convert", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if lock.Convert(ctx, loftlock.EX) != nil || lock.Convert(ctx, loftlock.NL) != nil {
				b.Fatal("a conversion failed")
			}
		}
		reportOperations(b)
	})
}
