package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

var blockedStackPattern = regexp.MustCompile(`fuse|folio|rwsem`)

// ReadFUSEStacks returns the kernel stack of each thread in the caller's mount namespace that runs in FUSE or waits
// for a page or an inode. Idle servers are omitted. Only root can read them.
func ReadFUSEStacks() string {
	var stacks strings.Builder
	ownNamespace, _ := os.Readlink("/proc/self/ns/mnt")
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*") // The pattern is valid.
	for _, thread := range threads {
		if namespace, _ := os.Readlink(thread + "/ns/mnt"); namespace != ownNamespace {
			continue
		}
		content, _ := os.ReadFile(thread + "/stack") // The thread may have exited.
		if stack := string(content); blockedStackPattern.MatchString(stack) && !strings.Contains(stack, "fuse_dev_do_read") {
			name, _ := os.ReadFile(thread + "/comm")
			fmt.Fprintf(&stacks, "%s: %s%s", thread, name, stack)
		}
	}
	return stacks.String()
}
