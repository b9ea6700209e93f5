package lockfs

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestMain(m *testing.M) {
	os.Exit(clustertest.RunIsolated(m))
}

func TestMountNamespaceIsPrivate(t *testing.T) {
	skipWithoutFUSE(t)
	own, ownErr := os.Readlink("/proc/self/ns/mnt")
	parent, parentErr := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", os.Getppid()))
	if err := errors.Join(ownErr, parentErr); err != nil || os.Geteuid() != 0 {
		t.Skipf("the test needs root and a visible parent process: %v", err)
	}
	if own == parent {
		t.Errorf("the test process shares the mount namespace %s with its parent", own)
	}
}
