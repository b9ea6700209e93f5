#!/usr/bin/env bash
# Checks `loftlock fence knfsd` against the kernel's NFS server. A client is cut off while its writes wait for a frozen disk.
# Usage: test/guest/knfsd.sh. LOFTLOCK_BINARY replaces the binary that is built from the checkout.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
GUEST_CPU_COUNT=2 start_guest 1 "$image_directory"
CGO_ENABLED=0 go build -o "$shared_directory/loftlock" ./cmd/loftlock
[[ -z ${LOFTLOCK_BINARY:-} ]] || cp "$LOFTLOCK_BINARY" "$shared_directory/loftlock"
mkfs.ext4 -q "$shared_directory/disk" 64M
wait_for_guest 1

run_in_guest 1 bash -es <<-'END'
	cp /shared/loftlock /usr/bin
	cp /shared/disk /disk; mount --mkdir -o loop /disk /export
	echo '/export 198.51.100.0/24(rw,no_root_squash,no_subtree_check,fsid=1)' >/etc/exports
	printf '[nfsd]\ngrace-time=10\nlease-time=15\nthreads=4\nvers3=n\nvers4.0=n\n' >>/etc/nfs.conf; systemctl restart nfs-server
	for client in 1 2 3; do
		ip netns add client$client
		ip link add port$client up type veth peer name eth0 netns client$client
		ip address add 198.51.100.254 peer 198.51.100.$client dev port$client
		ip -n client$client address add 198.51.100.$client peer 198.51.100.254 dev eth0
		ip -n client$client link set eth0 up
		nsenter --net=/run/netns/client$client unshare --uts sh -c "hostname client$client &&
			mount --mkdir -t nfs -o vers=4.2 198.51.100.254:/export /nfs$client"
	done
	fail() { echo "FAIL: $*"; exit 1; }
	# lose_client NUMBER WRITE_COUNT leaves that many writes in the server, running or queued.
	lose_client() {
		python3 -c '
			import os, sys, threading, time
			path, write_count = sys.argv[1], int(sys.argv[2])
			descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
			os.system("fsfreeze --freeze /export")
			for index in range(write_count): threading.Thread(target=os.pwrite, args=(descriptor, b"late", 4096 * index)).start()
			time.sleep(3)
			open(path.replace("/", "-"), "w")' "/nfs$1/file$1" "$2" </dev/null &>writer.log &
		until [ -e "./-nfs$1-file$1" ]; do kill -0 $! || fail "$(<writer.log)"; sleep 0.2; done
		ip link set "port$1" down
	}
	count_writes() { grep -ao late "/export/file$1" | wc -l; }

	lose_client 1 12
	loftlock fence knfsd 198.51.100.1 &
	sleep 5
	kill -0 $! || fail "the command has returned beside running writes"
	fsfreeze --unfreeze /export
	wait $!
	write_count=$(count_writes 1)
	sleep 5
	(($(count_writes 1) == write_count)) || fail "a write has followed the command"
	echo "right address: $write_count of 12 writes ran, none after the command"

	start_time=$SECONDS
	loftlock fence knfsd 198.51.100.1
	echo "a repetition has succeeded after $((SECONDS - start_time)) s"

	lose_client 2 1
	! loftlock fence knfsd 198.51.100.99 || fail "a wrong address has succeeded beside a running write"
	fsfreeze --unfreeze /export
	sleep 2
	! loftlock fence knfsd 198.51.100.99 || fail "a wrong address has succeeded while the client's lease ran out"
	loftlock fence knfsd 198.51.100.99
	cat /proc/fs/nfsd/clients/*/info
	echo hello >/nfs3/other
	echo PASS
END
