package mountmodel

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// listWrongResults returns results that c cannot have in a sequential history in which it had c.Result.
func listWrongResults(c call) (results []result) {
	addResult := func(change func(*result)) {
		wrong := c.Result
		wrong.Blocks = slices.Clone(wrong.Blocks)
		change(&wrong)
		results = append(results, wrong)
	}
	addResult(func(r *result) { r.Errno = unix.ESTALE })
	if len(c.Result.Blocks) > 0 {
		addResult(func(r *result) { r.Blocks[len(r.Blocks)-1]++ })
	}
	switch {
	case c.Kind == callLink && c.Result.Errno == unix.EPERM:
		// It may succeed without fs.protected_hardlinks.
	case c.Result.Errno != 0:
		addResult(func(r *result) { r.Errno, r.Blocks = 0, []byte{0} })
	case c.isOneOf(readKinds) && len(c.Result.Blocks) > 0:
		addResult(func(r *result) { r.Blocks = r.Blocks[:len(r.Blocks)-1] })
		addResult(func(r *result) { r.IsPartial = true })
	case c.isOneOf(readKinds):
		addResult(func(r *result) { r.Blocks = []byte{0} })
	case c.isOneOf(statKinds):
		addResult(func(r *result) { r.Size++ })
		addResult(func(r *result) { r.Mode ^= 0o100 })
		addResult(func(r *result) { r.UserID++ })
		if c.Result.Mode&unix.S_IFMT != unix.S_IFDIR {
			addResult(func(r *result) { r.LinkCount++ })
		}
	case c.isOneOf([]callKind{callSeekEnd, callWrite, callWritev}):
		addResult(func(r *result) { r.Size++ })
	case c.isOneOf([]callKind{callReaddir, callReadlink, callGetcwd}) && c.Result.Text != "":
		addResult(func(r *result) { r.Text = r.Text[1:] })
	case c.isOneOf(setLockKinds):
		addResult(func(r *result) { r.Errno = unix.EAGAIN })
	case c.isOneOf(getLockKinds) && c.Result.LockType == unix.F_UNLCK:
		addResult(func(r *result) { r.LockType = unix.F_WRLCK })
	case c.isOneOf(getLockKinds):
		addResult(func(r *result) { r.LockType = unix.F_UNLCK })
	}
	return results
}

// TestCheckerRejectsWrongResults changes each result of real histories in turn.
func TestCheckerRejectsWrongResults(t *testing.T) {
	t.Parallel()
	sources := getSources(t)
	r, supported := startRunner(t, sources, nil), probeFeatures(t, sources[0])
	historyCount := 0
	for _, w := range workloads {
		p := generateProgram(&w, supported, noFault, 2)
		history := r.runProgram(t, p)
		for index, c := range history {
			for _, wrong := range listWrongResults(c) {
				changed := slices.Clone(history[:index+1])
				changed[index].Result = wrong
				historyCount++
				if failedCall, _ := checkHistory(changed, &p); failedCall != &changed[index] {
					t.Fatalf("workload %s: the checker has not rejected the last call:\n%s", w.name,
						formatHistory(changed, &changed[index]))
				}
			}
		}
	}
	t.Logf("%d histories rejected", historyCount)
}

func scheduleCall(process int, start, end time.Duration, c call) call {
	c.Process, c.Result.Start, c.Result.End = process, start, end
	return c
}

// TestCheckerDecidesConcurrentHistories covers what depends on the times of the calls.
func TestCheckerDecidesConcurrentHistories(t *testing.T) {
	t.Parallel()
	newWrite := func(kind callKind, value byte) call { return call{Kind: kind, Count: 2, Value: value} }
	newRead := func(blocks ...byte) call { return call{Kind: callPread, Count: 8, Result: result{Blocks: blocks}} }
	newStat := func(modifyTime int64) call {
		return call{Kind: callFstat, Result: result{Mode: unix.S_IFREG, LinkCount: 1, InodeNumber: 7, ModifyTime: modifyTime}}
	}
	interrupted := newWrite(callPwrite, 1)
	interrupted.Result.Errno, interrupted.isIndeterminate = unix.ECONNABORTED, true
	rename := call{Kind: callRename, Path: "/a", NewPath: "/b"}
	lock := call{Kind: callFlock, LockType: unix.F_WRLCK}
	newMiss := func(path string) call { return call{Kind: callLstat, Path: path, Result: result{Errno: unix.ENOENT}} }
	// Each case has a common prefix, and a last call that is possible and one that is not.
	for name, test := range map[string]struct {
		prefix               []call
		possible, impossible call
	}{
		"stale read": {[]call{scheduleCall(0, 10, 20, newWrite(callPwrite, 1))},
			scheduleCall(1, 19, 30, newRead()), scheduleCall(1, 21, 30, newRead())},
		"mixed writes": {[]call{scheduleCall(0, 10, 20, newWrite(callPwrite, 1)), scheduleCall(1, 10, 20, newWrite(callPwrite, 2))},
			scheduleCall(2, 15, 30, newRead(1, 2)), scheduleCall(2, 21, 30, newRead(1, 2))},
		"lost append": {[]call{scheduleCall(0, 10, 20, newWrite(callRWFAppend, 1)), scheduleCall(1, 10, 20, newWrite(callRWFAppend, 2))},
			scheduleCall(2, 21, 30, newRead(2, 2, 1, 1)), scheduleCall(2, 21, 30, newRead(2, 2))},
		"interrupted write": {[]call{scheduleCall(0, 10, 20, interrupted), scheduleCall(1, 21, 22, newRead(1, 1))},
			scheduleCall(2, 23, 30, newRead(1, 1)), scheduleCall(2, 23, 30, newRead())},
		"late write": {[]call{scheduleCall(0, 10, 20, interrupted), scheduleCall(1, 21, 22, newRead())},
			scheduleCall(2, 23, 30, newRead()), scheduleCall(2, 23, 30, newRead(1, 1))},
		"two renames": {[]call{scheduleCall(0, 10, 20, rename)},
			scheduleCall(1, 10, 20, newMiss("/a")), scheduleCall(1, 10, 20, rename)},
		"rename in two steps": {[]call{scheduleCall(0, 10, 30, rename), scheduleCall(1, 15, 16, newMiss("/a"))},
			scheduleCall(2, 15, 18, newMiss("/b")), scheduleCall(2, 17, 18, newMiss("/b"))},
		"two holders": {[]call{scheduleCall(0, 10, 11, lock), scheduleCall(0, 20, 21, call{Kind: callClose})},
			scheduleCall(1, 12, 20, lock), scheduleCall(1, 12, 19, lock)},
		"stale timestamp": {[]call{scheduleCall(0, 10, 11, newStat(5))},
			scheduleCall(1, 12, 13, newStat(5)), scheduleCall(1, 12, 13, newStat(4))},
	} {
		var history []call
		for process := range nodeCount {
			history = append(history, scheduleCall(process, 0, 1, call{Kind: callOpen, Path: "/a", Flags: unix.O_RDWR | unix.O_CREAT}))
		}
		for isPossible, last := range map[bool]call{true: test.possible, false: test.impossible} {
			failedCall, isDecided := checkHistory(slices.Concat(history, test.prefix, []call{last}), &program{blockSize: 1})
			if !isDecided || (failedCall == nil) != isPossible {
				t.Errorf("%s: isDecided is %t and failedCall is %+v for a history with isPossible %t", name, isDecided,
					failedCall, isPossible)
			}
		}
	}
}

func TestExemptionsApplyOnlyToChangedFile(t *testing.T) {
	t.Parallel()
	for name, listCalls := range map[string]func(changedPath string) []call{
		"old offset": func(changedPath string) []call {
			const flags = unix.O_RDWR | unix.O_CREAT | unix.O_APPEND
			write := call{Kind: callWrite, Count: 1, Result: result{IsAppend: true, Size: 1}}
			return []call{
				scheduleCall(0, 0, 1, call{Kind: callOpen, Path: "/a", Flags: flags}),
				scheduleCall(1, 2, 3, call{Kind: callOpen, Path: changedPath, Flags: flags}),
				scheduleCall(0, 4, 5, write), scheduleCall(0, 10, 20, write),
				scheduleCall(1, 10, 20, call{Kind: callRWFAppend, Count: 1}),
			}
		},
		"old path": func(changedPath string) []call {
			return []call{
				scheduleCall(0, 0, 1, call{Kind: callMkdir, Path: "/a"}), scheduleCall(0, 2, 3, call{Kind: callMkdir, Path: "/b"}),
				scheduleCall(0, 4, 5, call{Kind: callChdir, Path: "/a"}),
				scheduleCall(1, 10, 20, call{Kind: callRename, Path: changedPath, NewPath: "/c"}),
				scheduleCall(0, 11, 12, call{Kind: callGetcwd, Result: result{Errno: unix.ENOENT}}),
			}
		},
	} {
		for changedPath, isPossible := range map[string]bool{"/a": true, "/b": false} {
			failedCall, isDecided := checkHistory(listCalls(changedPath), &program{blockSize: 1, features: features{isMount: true}})
			if !isDecided || (failedCall == nil) != isPossible {
				t.Errorf("%s: isDecided is %t and failedCall is %+v after a change of %s", name, isDecided, failedCall, changedPath)
			}
		}
	}
}
