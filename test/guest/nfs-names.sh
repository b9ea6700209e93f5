#!/usr/bin/env bash
# Runs the mount's TestNamespace on NFS. One guest exports a directory, and mounts it three times with separate caches.
# Usage: test/guest/nfs-names.sh [NFS_VERSION...]. LOFTLOCK_BINARY replaces the binary that is built from the checkout.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

(($# > 0)) || set -- 3 4.0 4.2
image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
GUEST_CPU_COUNT=4 GUEST_MEMORY_MIB=2048 start_guest 1 "$image_directory"
export CGO_ENABLED=0
go test -c -o "$shared_directory/lockfs.test" ./internal/lockfs
go build -o "$shared_directory/loftlock" ./cmd/loftlock
[[ -z ${LOFTLOCK_BINARY:-} ]] || cp "$LOFTLOCK_BINARY" "$shared_directory/loftlock"
wait_for_guest 1

run_in_guest 1 bash -es "$@" <<-'END'
	cp /shared/{loftlock,lockfs.test} /usr/bin
	mkdir -m 777 /export; echo '/export 127.0.0.1(rw,no_root_squash,no_subtree_check,async)' >/etc/exports
	printf '[nfsd]\ngrace-time=10\n' >>/etc/nfs.conf; systemctl restart nfs-server
	status=0
	for version in "$@"; do
		for client in 1 2 3; do
			mount --mkdir -t nfs -o "vers=$version,nosharecache" 127.0.0.1:/export "/nfs$version/$client"
		done
		echo "NFS $version"
		lockfs.test -test.run TestNamespace -test.v -namespace-binary /usr/bin/loftlock \
			-namespace-sources "/nfs$version/1,/nfs$version/2,/nfs$version/3" </dev/null || status=1
	done
	exit $status
END
