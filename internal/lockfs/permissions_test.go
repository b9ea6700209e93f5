package lockfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// permissionPrelude defines the functions of the scripts below. The access control list is u::rwx,g::r-x,o::---.
const permissionPrelude = `
	expect_mode() { test "$(stat -c %a "$1")" = "$2" || { echo "$3: mode $(stat -c %a "$1"): expected $2"; exit 1; }; }
	python_as() { python3 -c "
import os
acl = bytes.fromhex('02000000 01000700ffffffff 04000500ffffffff 20000000ffffffff')
os.setgroups([]); os.setgid($1); os.setuid($1)
$2"; }
	refuse() { if "$@"; then echo "$* succeeded: expected an error"; exit 1; fi; }
`

// Each script runs on the source as well, which shows that it expects the results of a local file system.
func TestPrivileges(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a mount for other users needs root")
	}
	f := newFixture(t, localcluster.Options{}, "--allow-other")
	f.check(os.Chmod(filepath.Dir(f.source), 0o755))
	for name, script := range map[string]string{
		"ChangesClearSetIDBits": `
			for change in 'os.write(3, b"x")' 'os.posix_fallocate(3, 0, 9000)' 'os.ftruncate(3, 1)' \
				'os.copy_file_range(os.open("input", 0), 3, 1)' 'os.open("file", os.O_WRONLY | os.O_TRUNC)'; do
				for mode in 6777 2666; do
					echo x | tee input > file; chmod $mode file; expect_mode file $mode start
					python_as 1001 "$change" 3<> file
					expect_mode file "${mode#?}" "$change"; expect_mode "$other/file" "${mode#?}" "$change"
				done
			done`,
		"ACLClearsSetGID": `
			touch file; chown 1001:1002 file; chmod 2755 file
			python_as 1001 'os.setxattr("file", "system.posix_acl_access", acl)'; expect_mode file 750 "another group"
			chgrp 1001 file; chmod 2755 file
			python_as 1001 'os.setxattr("file", "system.posix_acl_access", acl)'; expect_mode file 2750 "own group"`,
		"PreviousOwner": `
			mkdir directory; touch file
			for name in directory file; do
				for change in 'os.chmod(3, 0o777)' 'os.utime(3, (1, 1))' 'os.chown(3, 1001, 1001)' \
					'os.setxattr(3, "system.posix_acl_access", acl)'; do
					chown 1001 $name; exec 3< $name; chown 1002 "$other/$name"
					refuse python_as 1001 "$change"
				done
			done`,
		"NewOwner": `
			touch open; exec 3< open; chown 1001 "$other/open"; python_as 1001 'os.chmod(3, 0o600)'
			stat closed; chown 1001 "$other/closed"; python_as 1001 'os.chmod("closed", 0o600)'`,
	} {
		t.Run(name, func(t *testing.T) {
			f := f.forTest(t)
			f.makeDirectory(name+"-local", "closed")
			localPath := filepath.Join(f.source, name+"-local")
			for _, paths := range [][]string{{localPath, localPath}, f.makeDirectory(name, "closed")} {
				knownissue.Logf(t, "in %s", paths[0])
				f.runScript(permissionPrelude+"cd "+paths[0]+"; other="+paths[1]+script, "python3")
			}
		})
	}
}
