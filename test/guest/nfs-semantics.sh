#!/usr/bin/env bash
# Compares permissions and times on `loftlock mount` with those on its NFS source, counts its requests, and tests shared mappings on the
# guest's kernel, which is older than Linux 6.6. One guest is the server and has two clients with separate caches.
# Usage: test/guest/nfs-semantics.sh [NFS_VERSION...]. LOFTLOCK_BINARY replaces the binary that is built from the checkout.
# LOFTLOCK_NFS_DELAY, such as 10ms, delays each request to the server.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

(($# > 0)) || set -- 3 4.2
image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
chmod 755 "$shared_directory"
GUEST_CPU_COUNT=2 GUEST_MEMORY_MIB=2048 start_guest 1 "$image_directory"
if [[ -n ${LOFTLOCK_BINARY:-} ]]; then
	cp "$LOFTLOCK_BINARY" "$shared_directory/loftlock"
else
	CGO_ENABLED=0 go build -o "$shared_directory/loftlock" ./cmd/loftlock
fi
cp test/guest/nfs_{semantics,costs}.py internal/lockfs/testdata/mappings.py "$shared_directory"
wait_for_guest 1

run_in_guest 1 bash -e <<-END
	cp /shared/loftlock /usr/bin
	mkdir -m 777 /export; echo '/export 127.0.0.1(rw,root_squash,no_subtree_check,async)' >/etc/exports
	printf '[nfsd]\ngrace-time=10\n' >>/etc/nfs.conf; systemctl restart nfs-server
	systemd-run -q -u cluster loftlock cluster up --nodes 2 --dir /cluster --fence-method lease --failure-timeout 20s
END
wait_until 120 run_in_guest 1 'journalctl -u cluster -o cat | grep -q ^ready'

if [[ -n ${LOFTLOCK_NFS_DELAY:-} ]]; then
	run_in_guest 1 bash -e <<-END
		tc qdisc add dev lo root handle 1: prio bands 4
		tc qdisc add dev lo parent 1:4 netem delay $LOFTLOCK_NFS_DELAY
		tc filter add dev lo parent 1: protocol ip u32 match ip dport 2049 0xffff flowid 1:4
	END
fi

failure_count=0
for version in "$@"; do
	for number in 1 2; do
		run_in_guest 1 bash -e <<-END
			mkdir -p -m 777 /export/$version /nfs$number /mount$number
			mount -t nfs -o vers=$version,nosharecache 127.0.0.1:/export/$version /nfs$number
			systemd-run -q -G -u mount$number loftlock mount --allow-other \
				--socket /cluster/node-$number/loftlock.sock /nfs$number /mount$number
		END
		wait_until 120 run_in_guest 1 "findmnt /mount$number"
	done
	for check in "nfs_costs.py /export/$version /nfs1 /mount1 /mount2" "nfs_semantics.py /export/$version /nfs2 /mount1" \
		"mappings.py system_calls /mount1/calls /mount2/calls" "mappings.py growth /mount1/grown /mount2/grown"; do
		result=passed
		run_in_guest 1 "timeout 300 python3 /shared/$check" </dev/null || result=FAILED
		[[ $result == passed ]] || ((++failure_count))
		echo "NFS $version, $check: $result"
	done
	run_in_guest 1 'systemctl stop mount1 mount2; umount /nfs1 /nfs2' </dev/null
done
echo "$failure_count checks failed"
((failure_count == 0))
