#!/usr/bin/env bash
# Tests that a mount refuses locks on directories and FIFOs, and file leases, which Linux would keep local to the node.
# It needs a guest, because the mount attaches BPF programs to the kernel's security hooks.
# Usage: test/guest/local-locks.sh. LOFTLOCK_BINARY replaces the binary that is built from the checkout.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
GUEST_CPU_COUNT=2 GUEST_MEMORY_MIB=1024 start_guest 1 "$image_directory"
if [[ -n ${LOFTLOCK_BINARY:-} ]]; then
	cp "$LOFTLOCK_BINARY" "$shared_directory/loftlock"
else
	CGO_ENABLED=0 go build -o "$shared_directory/loftlock" ./cmd/loftlock
fi
cp packaging/mount-helper.sh test/guest/local_locks.py "$shared_directory"
wait_for_guest 1

run_in_guest 1 bash -e <<-'END'
	cp /shared/loftlock /usr/bin
	install /shared/mount-helper.sh /sbin/mount.fuse.loftlock
	mkdir /source /refusing /permitting /bound /manual
	touch /source/file; mkfifo /source/fifo
	systemd-run -q -u cluster loftlock cluster up --nodes 2 --dir /cluster --fence-method lease --failure-timeout 60s
END
wait_until 240 run_in_guest 1 'journalctl -u cluster -o cat | grep -q ^ready'
# The helper gives up after 20 s, which emulation can exceed. Its service continues.
run_in_guest 1 bash <<-'END' || true
	mount -t fuse.loftlock -o allow_other,socket=/cluster/node-1/loftlock.sock /source /refusing
	mount -t fuse.loftlock -o refuse_local_locks=false,socket=/cluster/node-2/loftlock.sock /source /permitting
END
wait_until 240 run_in_guest 1 'test -e /refusing/file -a -e /permitting/file'

check_locks() { run_in_guest 1 python3 /shared/local_locks.py "$@" </dev/null; }
count_links() { run_in_guest 1 'grep -ls "^link_type:.*tracing" /proc/[0-9]*/fdinfo/* | wc -l' </dev/null; }

run_in_guest 1 mount --bind /refusing /bound </dev/null
check_locks refused /refusing /bound
check_locks granted /permitting /source
run_in_guest 1 'umount /bound; journalctl -u loftlock-mount-refusing -o cat; systemctl restart loftlock-mount-refusing' </dev/null
check_locks refused /refusing
wait_until 240 run_in_guest 1 '! pgrep -f -- "--interi[m]"'
check_locks refused /refusing
link_count=$(count_links)
((link_count == 2)) || {
	echo "$link_count programs are attached after the restart: expected 2"
	exit 1
}
run_in_guest 1 systemd-run -q loftlock mount --socket /cluster/node-2/loftlock.sock /source /manual </dev/null
wait_until 240 run_in_guest 1 'test -e /manual/file'
check_locks refused /manual
echo passed
