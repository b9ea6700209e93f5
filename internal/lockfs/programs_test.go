package lockfs

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// The small cache makes the programs run through eviction and reopening.
func TestPrograms(t *testing.T) {
	runSubtests(t, newFixture(t, localcluster.Options{}, "--max-cached-files", "64"), map[string]func(*fixture){
		"flock": func(f *fixture) {
			f.runScript(`
				echo 0 > "$1/counter"
				for mount in "$1" "$1" "$2" "$3"; do
					for round in $(seq 25); do
						flock "$mount/counter.lock" sh -c 'echo $(($(cat "$0") + 1)) > "$0"' "$mount/counter"
					done &
				done
				wait; test "$(cat "$2/counter")" = 100`, "flock")
		},
		"cp and rsync": func(f *fixture) {
			f.runScript(`
				mkdir -p "$1/tree/sub"; cd "$1/tree"
				for frame in $(seq 1001 1100); do echo $frame > sub/frame.$frame.exr; done
				head -c 5000000 /dev/urandom > large; ln large hard; ln -s large soft; truncate -s 20M sparse; cp /bin/true program
				cp -a "$2/tree" "$2/copy"; rsync -aHXS "$3/copy/" "$3/synced"
				diff -r "$1/tree" "$1/synced"; test "$2/synced/large" -ef "$2/synced/hard"; "$2/synced/program"
				echo more >> "$2/tree/large"; rm "$2/tree/sub/frame.1050.exr"
				rsync -aH --inplace --delete "$3/tree/" "$3/synced"; diff -r "$1/tree" "$1/synced"
				test -z "$(rsync -aHni "$2/tree/" "$1/synced")"`, "rsync")
		},
		"git": func(f *fixture) {
			f.runScript(`
				export GIT_CONFIG_GLOBAL=/dev/null GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@example.com GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@example.com
				git init -q -b main "$1/work"
				for mount in "$@" "$@"; do
					date +%N >> "$mount/work/file"; git -C "$mount/work" add file; git -C "$mount/work" commit -qm change
				done
				git clone -q --bare "$2/work" "$2/bare"
				for mount in "$@"; do
					(branch=$(basename "$mount"); git clone -q "$mount/bare" "$mount/clone-$branch"; cd "$mount/clone-$branch"
					git commit -q --allow-empty -m "$branch"; git push -q origin "HEAD:$branch") &
				done
				wait; git -C "$3/bare" gc -q; git -C "$1/bare" fsck --strict
				test "$(git -C "$2/bare" rev-list --all --count)" = 9; test -z "$(git -C "$1/work" status --porcelain)"`, "git")
		},
		"stress-ng": func(f *fixture) {
			f.runScript(`
				mkdir "$1/stress"; pids=
				for mount in "$@"; do
					stress-ng --temp-path "$mount/stress" --verify --timeout 3 --quiet --hdd 1 --hdd-bytes 4M --rename 1 --flock 1 \
						--dentry 1 --dentries 64 --chmod 1 --fallocate 1 --fallocate-bytes 4M --seek 1 --seek-size 4M --utime 1 \
						--mmap 1 --mmap-file --mmap-bytes 1M & pids="$pids $!"
				done
				for pid in $pids; do wait $pid; done`, "stress-ng")
		},
	})
}

func TestPermissions(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a mount for other users needs root")
	}
	f := newFixture(t, localcluster.Options{}, "--allow-other")
	f.check(os.Chmod(filepath.Dir(f.source), 0o755))
	f.runScript(`
		cd "$1"; chmod 755 .; mkdir -m 770 team; chgrp 300 team; mkdir -m 2777 inherited; chgrp 400 inherited
		echo secret > private; chmod 600 private; echo public > public; echo x > setuid; chmod 4777 setuid`)
	runAsUser := func(script string) {
		t.Helper()
		command := f.newScript(script)
		command.Dir = "/"
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 100, Gid: 200, Groups: []uint32{300}}}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("script failed: %v\n%s", err, output)
		}
	}
	runAsUser(`
		set -x; cd "$2"; umask 027; cat public
		if cat private || touch new || rm -f public || chmod 777 public; then exit 1; fi
		touch team/file inherited/file; mkdir team/directory; ln -s file team/link; echo y >> setuid; cd "$3"
		test "$(stat -c %u:%g:%a team/file team/directory team/link inherited/file setuid | xargs)" = \
			"100:200:640 100:200:750 100:200:777 100:400:640 0:0:777"`)
	f.check(os.Chmod(f.mounts[0].getPath("public"), 0o600))
	runAsUser(`if cat "$2/public"; then exit 1; fi`)
}
