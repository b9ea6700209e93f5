package lockrun

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// checkInheritedFiles refuses an enforced lock that would wait forever for a file that this process has inherited.
func checkInheritedFiles(ctx context.Context, options Options) *failure {
	if !options.Scope.Enforce {
		return nil
	}
	members := options.members
	if members == nil {
		members = []pathlock.Member{{File: options.getFile(), Mode: options.Mode}}
	}
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		opened, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if err != nil || flags&unix.O_PATH != 0 || !strings.HasPrefix(opened, "/") || !isOnMount(ctx, opened) {
			continue
		}
		for _, member := range members {
			if flags&unix.O_ACCMODE == unix.O_RDONLY && member.Mode == loftlock.PR {
				continue
			}
			// The request reports a failure.
			if locked, err := pathlock.Resolve(ctx, member.File); err == nil && strings.HasPrefix(opened+"/", locked.Path+"/") {
				return &failure{ExitUsage, fmt.Errorf(
					"descriptor %d has %q open, so --enforce would wait for it forever: open it inside COMMAND, as with -c", descriptor, opened)}
			}
		}
	}
	return nil
}

func isOnMount(ctx context.Context, path string) bool {
	resolution, err := pathlock.Resolve(ctx, loftlock.File{Path: path})
	return err == nil && resolution.IsOnMount()
}
