#!/usr/bin/env bash
# Tests that `loftlock run` and Python's FileLock find one file through different NFS mounts. Guest 1 mounts an export
# by the server's name with NFS 3, and guest 2 a subdirectory of it, at another path, by address with NFS 4.2.
# Usage: test/guest/nfs-paths.sh. LOFTLOCK_CHECKOUT names another checkout to test.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
for number in 1 2 3; do
	start_guest "$number" "$image_directory"
done
CGO_ENABLED=0 go -C "${LOFTLOCK_CHECKOUT:-.}" build -o "$shared_directory/loftlock" ./cmd/loftlock
cp -r "${LOFTLOCK_CHECKOUT:-.}/clients/python" "$shared_directory/python"
"$shared_directory/loftlock" init --no-quorum-file --dir "$shared_directory/cluster" --fence=lease \
	guest{1=192.0.2.1,2=192.0.2.2,3=192.0.2.3} >/dev/null
# Both take PATH SCRIPT, and exit with 9 on a conflict.
cat >"$shared_directory/with-run" <<-'END'
	#!/bin/sh
	exec loftlock run -nE9 "$1" -c "$2"
END
cat >"$shared_directory/with-filelock" <<-'END'
	#!/usr/bin/python3
	import subprocess, sys
	sys.path.append("/opt/python")
	import loftlock
	try:
	    with loftlock.FileLock(sys.argv[1], timeout=0):
	        sys.exit(subprocess.call(sys.argv[2], shell=True))
	except loftlock.Timeout:
	    sys.exit(9)
END
wait_for_guest 1 2 3

for number in 1 2 3; do
	run_in_guest "$number" bash -e <<-END
		install /shared/loftlock /shared/with-* /usr/bin; cp -r /shared/python /opt
		cp -r /shared/cluster/guest$number /etc/loftlock; mv /etc/loftlock/data /var/lib/loftlock; groupadd -f loftlock
		systemd-run -q -u loftlock loftlock serve --config /etc/loftlock/loftlock.toml
	END
done
run_in_guest 3 bash -e <<-END
	install -d -m 777 /export/show; echo '/export 192.0.2.0/24(rw,root_squash,no_subtree_check,async)' >/etc/exports
	printf '[nfsd]\ngrace-time=10\n' >>/etc/nfs.conf; systemctl restart nfs-server
END
run_in_guest 1 'mkdir /one; mount -o vers=3 guest3:/export /one; cd /one/show; touch comp other; ln comp hard' </dev/null
run_in_guest 2 'mkdir /two; mount -o vers=4.2 192.0.2.3:/export/show /two' </dev/null
for number in 1 2; do
	wait_until 120 run_in_guest "$number" loftlock run -w 5 /ready -- true
done

failure_count=0
# expect_status STATUS GUEST COMMAND
expect_status() {
	local status=0
	run_in_guest "$2" "$3" </dev/null || status=$?
	if ((status == $1)); then
		echo "passed: $3"
	else
		echo "FAILED with status $status, expected $1: $3"
		((++failure_count))
	fi
}

# check_conflict HELD TRIED STATUS tries a lock on guest 2 while guest 1 holds one, and has created its directory.
check_conflict() {
	local script
	script="mkdir -p /one/show/$(dirname "$1"); touch /run/held; while [ -e /run/held ]; do sleep 0.2; done"
	run_in_guest 1 "with-$holder /one/show/$1 '$script'" </dev/null &
	wait_until 120 run_in_guest 1 test -e /run/held
	expect_status "$3" 2 "with-$requester /two/$2 true"
	run_in_guest 1 rm /run/held </dev/null
	wait $!
}

for pair in run:filelock filelock:run; do
	holder=${pair%:*} requester=${pair#*:}
	check_conflict comp hard 9
	check_conflict missing missing 9
	check_conflict "$holder/deep" "$holder/deep" 9
	check_conflict comp other 0
	# Guest 2 caches that the output is missing, and the size of the locked file.
	expect_status 0 2 "echo 1 >/two/$holder.lock; stat /two/$holder.lock >/dev/null; test ! -e /two/$holder.out"
	expect_status 0 1 "cd /one/show; with-$holder $holder.lock 'touch $holder.out; echo 22 >$holder.lock'"
	expect_status 0 2 "with-$requester /two/$holder.lock \
		'test -e /two/$holder.out && test \$(stat -c %s /two/$holder.lock) = 3'"
done
# The timestamps of this export have a resolution of 1 s. One mount caches that the file is missing, in the same second
# in which the other creates it. Each round has its own file, and some of them cross the end of a second.
mkfs.ext4 -q -I 128 "$shared_directory/coarse.img" 8M >/dev/null 2>&1
run_in_guest 3 'cp /shared/coarse.img /; mkdir /coarse; mount -o loop /coarse.img /coarse; chmod 777 /coarse
	exportfs -o rw,no_subtree_check,async 192.0.2.0/24:/coarse' </dev/null
# shellcheck disable=SC2016 # The guest's shell expands it.
run_in_guest 1 'for name in first second; do mkdir /$name; mount -o vers=3,nosharecache guest3:/coarse /$name; done' </dev/null
for holder in run filelock; do
	expect_status 0 1 "set -e; for name in $holder{1..4}; do
		with-$holder /first/\$name \"touch /first/new; test ! -e /second/\$name; ls /second >/dev/null
			test ! -e /second/\$name; mv /first/new /first/\$name\"
		with-$holder /second/\$name \"test -e /second/\$name\"; done"
done
echo "$failure_count checks failed"
((failure_count == 0))
