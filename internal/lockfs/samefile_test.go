package lockfs

import (
	"os"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestRenameOfFileToItselfNeedsNoPermission(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "rename of a file to itself: .*denied")
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	f := newFixture(t, localcluster.Options{}, "--allow-other")
	f.check(os.Mkdir(f.mounts[0].getPath("directory"), 0o755))
	f.check(os.WriteFile(f.mounts[0].getPath("file"), nil, 0o644))
	runLine := f.startInterpreter(f.mounts[1].mountpoint)
	f.check(runLine(`os.chmod(".", 0o755); os.seteuid(1001); os.stat("file")`))
	f.check(os.Rename(f.mounts[0].getPath("file"), f.mounts[0].getPath("directory/file")))
	if err := runLine(`os.rename("directory/file", "directory/file")`); err != nil {
		t.Errorf("rename of a file to itself: %v", err)
	}
}
