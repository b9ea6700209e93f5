package pathlock

import (
	"slices"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// Holders that always overlap end only during an attempt that is as long as each of them.
func TestAttemptOutlastsHoldersOfAnyDuration(t *testing.T) {
	for _, holdTime := range []time.Duration{17 * time.Second, time.Hour, 100 * time.Hour} {
		var elapsed time.Duration
		for timeout := minAttemptTimeout; timeout < holdTime; timeout = extendAttemptTimeout(timeout) {
			if elapsed += timeout + timeout/pauseDivisor; elapsed > 3*holdTime {
				t.Fatalf("no attempt within %v has outlasted holders of %v", elapsed, holdTime)
			}
		}
	}
}

// lstat reports no links for a file that is replaced during the call.
func TestEnforcedFileWithoutLinksIsNoDirectory(t *testing.T) {
	r := &Resolution{
		Path: "/shows/frame", exists: true, file: newInode(&unix.Stat_t{Mode: unix.S_IFREG, Ino: 7}, 0), entryAccessName: "access/1/frame",
		volume: volume{mount: &mountinfo.Info{FSType: mountType}, loftlockMountpoint: "/shows"},
	}
	var plan guardPlan
	err := plan.addPath(r, Scope{Enforce: true}, loftlock.EX)
	if err != nil || !slices.ContainsFunc(plan[barrierPhase], func(member loftlock.SetMember) bool { return member.Resource.Name == "inode/7" }) {
		t.Errorf("the barriers are %v with error %v: expected one for the open file", plan[barrierPhase], err)
	}
}
