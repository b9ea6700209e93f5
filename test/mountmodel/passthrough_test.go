package mountmodel

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// usesPassthrough reports whether the mounts of t have --passthrough.
func usesPassthrough(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestPassthrough") }

func TestPassthrough(t *testing.T) {
	t.Parallel()
	runOnMounts(t, noFault, 2, func(w *workload) bool { return len(w.blockSizes) > 0 || w.hasCriticalSections })
}

// Unlike survivesMountExit, the selection includes mapped stores, which the mount's exit no longer loses.
func TestPassthroughBesideFault(t *testing.T) {
	t.Parallel()
	for _, kind := range []faultKind{killMount, replaceMount, killDaemon} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			runOnMounts(t, kind, 1, func(w *workload) bool {
				return len(w.blockSizes) > 0 && !slices.ContainsFunc(setLockKinds, w.hasKind)
			})
		})
	}
}

// exemptRefusedSplices allows sendfile from a writable file to fail with EINVAL, as docs/mount.md does under "Passthrough".
// history is in the order of each process's calls, and has no dup.
func exemptRefusedSplices(history []call) {
	isWritable := map[[2]int]bool{}
	for index, c := range history {
		descriptor := [2]int{c.Process, c.Slot}
		if c.Kind == callOpen && c.Result.Errno == 0 {
			isWritable[descriptor] = c.Flags&unix.O_ACCMODE != unix.O_RDONLY
		}
		if c.Kind == callSendfile && c.Result.Errno == unix.EINVAL && isWritable[descriptor] {
			history[index].isIndeterminate, history[index].hasNoEffect = true, true
		}
	}
}
