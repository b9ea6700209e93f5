package pathlock_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestConversions(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	for name, test := range map[string]func(*fixture){
		"AllModes":    testConversionBetweenAllModes,
		"Failure":     testFailedConversionKeepsMode,
		"GainedNames": testConversionLocksGainedNames,
		"Trees":       testConversionTakesIntentions,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster)) })
	}
}

// expectHeldMode checks which modes the second client can get on path.
func (f *fixture) expectHeldMode(path string, held loftlock.Mode) {
	f.Helper()
	for mode := loftlock.NL; mode <= loftlock.EX; mode++ {
		lock, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: path}, loftlock.Write, mode, loftlock.NoWait())
		if err == nil {
			f.requireSuccess(lock.Unlock(f.ctx))
		}
		if expected := held.ConflictsWith(mode); errors.Is(err, loftlock.ErrWouldBlock) != expected || !expected && err != nil {
			f.Errorf("try-lock of %q in %v beside %v: error %v", path, mode, held, err)
		}
	}
}

func testConversionBetweenAllModes(f *fixture) {
	lock := f.holdPath("b/comp", loftlock.NL)
	for from := loftlock.NL; from <= loftlock.EX; from++ {
		for to := loftlock.NL; to <= loftlock.EX; to++ {
			f.requireSuccess(lock.Convert(f.ctx, from))
			previous := lock.Sequence()
			f.requireSuccess(lock.Convert(f.ctx, to))
			if hasRisen := lock.Sequence() > previous; lock.Mode() != to || hasRisen == from.Covers(to) {
				f.Errorf("from %v to %v: mode %v, and sequence %d after %d", from, to, lock.Mode(), lock.Sequence(), previous)
			}
			f.expectHeldMode("b/comp", to)
		}
	}
}

func testFailedConversionKeepsMode(f *fixture) {
	lock := f.holdPath(f.root+"/a/comp", loftlock.PR)
	// This reader shares only the later names.
	reader, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: "b/hard"}, loftlock.Write, loftlock.PR)
	f.requireSuccess(err)
	if err := lock.Convert(f.ctx, loftlock.CW, loftlock.NoWait()); !errors.Is(err, loftlock.ErrWouldBlock) {
		f.Errorf("try-conversion: error %v, expected ErrWouldBlock", err)
	}
	limited, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
	defer cancel()
	if err := lock.Convert(limited, loftlock.EX); !errors.Is(err, context.DeadlineExceeded) || lock.Mode() != loftlock.PR {
		f.Errorf("conversion: error %v and mode %v, expected a timeout and PR", err, lock.Mode())
	}
	f.requireSuccess(reader.Unlock(f.ctx), lock.Convert(f.ctx, loftlock.PR))
	f.expectHeldMode(f.root+"/a/comp", loftlock.PR)
}

func testConversionLocksGainedNames(f *fixture) {
	lock := f.holdPath("a/new", loftlock.NL)
	f.requireSuccess(createFile("a/new"), os.Link("a/new", "b/link"))
	reader, err := pathlock.Acquire(f.ctx, f.second, loftlock.File{Path: "b/link"}, loftlock.Write, loftlock.PR)
	f.requireSuccess(err)
	if err := lock.Convert(f.ctx, loftlock.EX, loftlock.NoWait()); !errors.Is(err, loftlock.ErrWouldBlock) {
		f.Errorf("try-conversion: error %v, expected ErrWouldBlock", err)
	}
	f.requireSuccess(reader.Unlock(f.ctx), lock.Convert(f.ctx, loftlock.EX), os.Rename("a/new", "a/moved"), os.Remove("b/link"))
	f.expectConflict("a/moved", true)
	f.requireSuccess(lock.Unlock(f.ctx))
	f.expectConflict("a/moved", false)
}

func testConversionTakesIntentions(f *fixture) {
	lockTree := func() (*pathlock.Lock, error) {
		return pathlock.AcquireScope(f.ctx, f.second, loftlock.File{Path: "b"}, loftlock.Write, loftlock.PR, pathlock.Scope{Tree: true}, loftlock.NoWait())
	}
	lock := f.holdPath("b/comp", loftlock.PR)
	tree, err := lockTree()
	f.requireSuccess(err)
	if err := lock.Convert(f.ctx, loftlock.EX, loftlock.NoWait()); !errors.Is(err, loftlock.ErrWouldBlock) {
		f.Errorf("conversion below a shared tree: error %v, expected ErrWouldBlock", err)
	}
	if err := tree.Convert(f.ctx, loftlock.EX); !errors.Is(err, loftlock.ErrInvalid) {
		f.Errorf("conversion of a tree lock: error %v, expected ErrInvalid", err)
	}
	f.requireSuccess(tree.Unlock(f.ctx), lock.Convert(f.ctx, loftlock.EX))
	if _, err := lockTree(); !errors.Is(err, loftlock.ErrWouldBlock) {
		f.Errorf("shared tree above a converted lock: error %v, expected ErrWouldBlock", err)
	}
	f.requireSuccess(lock.Unlock(f.ctx))
	_, err = lockTree()
	f.requireSuccess(err)
}
