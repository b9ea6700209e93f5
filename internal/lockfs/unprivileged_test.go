package lockfs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// newUnprivilegedFixture is newFixture for mounts and scripts of a user other than root. Two capabilities replace
// fusermount3 and the access to /dev/fuse.
func newUnprivilegedFixture(t *testing.T) *fixture {
	t.Helper()
	skipWithoutFUSE(t)
	if os.Geteuid() != 0 {
		return newFixture(t, localcluster.Options{})
	}
	if _, err := exec.LookPath("setpriv"); err != nil {
		t.Skip(err)
	}
	const capabilities = "+sys_admin,+dac_override"
	f := &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: nodeCount}), source: t.TempDir()}
	f.check(os.Chmod(filepath.Dir(f.source), 0o755))
	f.commandPrefix = []string{
		"setpriv", "--reuid=100", "--regid=200", "--clear-groups", "--inh-caps=" + capabilities, "--ambient-caps=" + capabilities,
	}
	f.scriptPrefix = f.commandPrefix
	for number := 1; number <= nodeCount; number++ {
		f.mounts = append(f.mounts, f.startMount(number, t.TempDir()))
	}
	return f
}

// Only root can reach a file in its own mount that is mapped and has no descriptor.
func TestUnprivilegedMountResizesMappedFile(t *testing.T) {
	t.Parallel()
	runMappedIOChecks(t, newUnprivilegedFixture(t), "store_after_regrowth", "store_after_truncation", "store_past_end")
}

func TestUntraceableCallerOverwritesFinishedAppend(t *testing.T) {
	t.Parallel()
	newUnprivilegedFixture(t).runMappedIOCheck("untraceable_overwrite")
}
