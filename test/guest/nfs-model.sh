#!/usr/bin/env bash
# Runs test/mountmodel on NFS. One guest has the server and the three nodes, so that all calls are timed by one clock.
# Each node's source is a separate NFS client, with its own host name, server address and caches.
# Usage: test/guest/nfs-model.sh NFS_VERSION [TEST_FLAG...]. LOFTLOCK_BINARY replaces the binary that is built from the checkout.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

version=${1:?usage: $0 NFS_VERSION [TEST_FLAG...]}
image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
GUEST_CPU_COUNT=4 GUEST_MEMORY_MIB=2048 start_guest 1 "$image_directory"
if [[ -n ${LOFTLOCK_BINARY:-} ]]; then
	cp "$LOFTLOCK_BINARY" "$shared_directory/loftlock"
else
	CGO_ENABLED=0 go build -o "$shared_directory/loftlock" ./cmd/loftlock
fi
CGO_ENABLED=0 go test -c -o "$shared_directory/mountmodel.test" ./test/mountmodel
wait_for_guest 1

run_in_guest 1 bash -es "$version" <<-'END'
	cp /shared/loftlock /shared/mountmodel.test /usr/bin
	mkdir -m 755 /export; echo '/export 127.0.0.0/8(rw,no_root_squash,no_subtree_check,async)' >/etc/exports
	printf '[nfsd]\ngrace-time=10\n' >>/etc/nfs.conf; systemctl restart nfs-server
	for node in 1 2 3; do
		mkdir /nfs$node
		unshare --uts sh -ec "hostname client$node; mount -t nfs -o vers=$1 127.0.1.$node:/export /nfs$node"
	done
	test "$(grep -c ^v /proc/fs/nfsfs/servers)" = 3
END
flags=(-test.v -test.parallel 1 -test.skip 'Local|Checker' -binary /usr/bin/loftlock -sources '/nfs1,/nfs2,/nfs3' "${@:2}")
run_in_guest 1 "mountmodel.test ${flags[*]@Q}" </dev/null
