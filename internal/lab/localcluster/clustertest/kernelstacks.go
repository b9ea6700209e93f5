package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// ReadFUSEStacks returns the kernel stack of each thread in the caller's mount namespace that runs in FUSE or waits
// for a page or an inode. Only root can read them.
func ReadFUSEStacks() string {
	var stacks strings.Builder
	ownNamespace, _ := os.Readlink("/proc/self/ns/mnt")
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*") // The pattern is valid.
	for _, thread := range threads {
		if namespace, _ := os.Readlink(thread + "/ns/mnt"); namespace != ownNamespace {
			continue
		}
		content, _ := os.ReadFile(thread + "/stack") // The thread may have exited.
		if stack := string(content); strings.Contains(stack, "fuse") || strings.Contains(stack, "folio") || strings.Contains(stack, "rwsem") {
			name, _ := os.ReadFile(thread + "/comm")
			fmt.Fprintf(&stacks, "%s: %s%s", thread, name, stack)
		}
	}
	return stacks.String()
}
