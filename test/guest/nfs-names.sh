#!/usr/bin/env bash
# Runs the mount's TestNamespace, TestSharedWithNFS and TestChangesUnderPathLocks on NFS. One guest exports a directory, and has three clients of it.
# The first two also run with the server's own disk as the first node's source.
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
	mkdir -m 777 /export /squashed
	printf '%s 198.51.100.0/24(rw,%s,no_subtree_check,async)\n' /export no_root_squash /squashed root_squash >/etc/exports
	printf '[nfsd]\ngrace-time=10\n' >>/etc/nfs.conf; systemctl restart nfs-server
	# A network namespace and a host name make a separate client, whose delegations the server recalls.
	for client in 1 2 3; do
		ip netns add client$client
		ip link add port$client up type veth peer name eth0 netns client$client
		ip address add 198.51.100.254 peer 198.51.100.$client dev port$client
		ip -n client$client address add 198.51.100.$client peer 198.51.100.254 dev eth0
		ip -n client$client link set eth0 up
	done
	status=0
	# run_test TEST_NAME EXPORT_NAME FIRST_SOURCE
	run_test() {
		echo "NFS $version, first source $3"
		lockfs.test -test.run "$1" -test.v -namespace-binary /usr/bin/loftlock -exported-directory "/$2" \
			-namespace-sources "$3,/nfs$version/${2}2,/nfs$version/${2}3" </dev/null || status=1
	}
	for version in "$@"; do
		for client in 1 2 3; do
			nsenter --net=/run/netns/client$client unshare --uts sh -c "hostname client$client &&
				mount --mkdir -t nfs -o vers=$version,nolock 198.51.100.254:/export /nfs$version/export$client &&
				mount --mkdir -t nfs -o vers=$version,nolock 198.51.100.254:/squashed /nfs$version/squashed$client"
		done
		run_test TestSharedWithNFS squashed "/nfs$version/squashed1"
		run_test TestSharedWithNFS export /export
		run_test TestNamespace export "/nfs$version/export1"
		run_test TestNamespace export /export
		run_test TestEnforcementBesideNameChanges export "/nfs$version/export1"
		rm -rf /export/* # The next test uses fixed names.
		run_test TestChangesUnderPathLocks export "/nfs$version/export1"
	done
	exit $status
END
