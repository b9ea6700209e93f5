package lockfs

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTrustedAttributeNamesAreHidden(t *testing.T) {
	t.Parallel()
	f := newPublicFixture(t)
	path := f.mounts[0].getPath("file")
	f.writeFile(path, "")
	if err := errors.Join(unix.Setxattr(path, "trusted.tier", nil, 0), unix.Setxattr(path, "user.tier", nil, 0)); err != nil {
		t.Skipf("the source has no extended attributes: %v", err)
	}
	runLine := f.startInterpreter(f.mounts[0].mountpoint)
	f.check(runLine(`names = sorted(os.listxattr("file")); assert names == ["trusted.tier", "user.tier"], names`))
	f.check(runLine(`os.setuid(100); names = os.listxattr("file"); assert names == ["user.tier"], names`))
	_, err := unix.Listxattr(path, make([]byte, 1))
	f.expectError("a list into 1 byte", err, unix.ERANGE)
}
