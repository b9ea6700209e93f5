package clustertest

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// mountNamespaceVariable is set in a test process that has its own mount namespace, and in its descendants.
const mountNamespaceVariable = "LOFTLOCK_TEST_MOUNT_NAMESPACE"

// EnterMountNamespace executes the test binary again in a private mount namespace, if the process may create one.
// It must be the first call in TestMain of each package whose tests mount a file system. In a shared namespace, any
// process that copies the namespace would keep a test's file system mounted after the test has unmounted it.
func EnterMountNamespace() {
	if os.Getenv(mountNamespaceVariable) != "" {
		return
	}
	runtime.LockOSThread() // The namespace belongs to this thread until the exec.
	if unix.Unshare(unix.CLONE_NEWNS) != nil {
		runtime.UnlockOSThread()
		return
	}
	executable, err := os.Executable()
	if err == nil {
		// Without this, mounts would propagate to the original namespace. It fails in a chroot.
		_ = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
		err = unix.Exec(executable, os.Args, append(os.Environ(), mountNamespaceVariable+"=1"))
	}
	panic(fmt.Sprintf("execute the test binary in a private mount namespace: %v", err))
}
