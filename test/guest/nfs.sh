#!/usr/bin/env bash
# Tests `loftlock mount`, `loftlock run` and Python's FileLock on NFS with the kernel's client and server.
# Guest 3 exports a directory with root_squash, and guests 1 and 2 mount it with the default options.
# Usage: test/guest/nfs.sh [NFS_VERSION...]. LOFTLOCK_BINARY replaces the binary that is built from the checkout.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

(($# > 0)) || set -- 3 4.0 4.2
image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
chmod 755 "$shared_directory"
for number in 1 2 3; do
	GUEST_CPU_COUNT=2 start_guest "$number" "$image_directory"
done
if [[ -n ${LOFTLOCK_BINARY:-} ]]; then
	cp "$LOFTLOCK_BINARY" "$shared_directory/loftlock"
else
	CGO_ENABLED=0 go build -o "$shared_directory/loftlock" ./cmd/loftlock
fi
cp -r clients/python "$shared_directory/python"
cp test/guest/nfs_checks.py "$shared_directory/python"
"$shared_directory/loftlock" init --no-quorum-file --dir "$shared_directory/cluster" --fence=lease guest{1=192.0.2.1,2=192.0.2.2,3=192.0.2.3} >/dev/null
wait_for_guest 1 2 3

for number in 1 2 3; do
	run_in_guest "$number" bash -e <<-END
		cp /shared/loftlock /usr/bin; cp -r /shared/python /opt; cp -r /shared/cluster/guest$number /etc/loftlock
		mv /etc/loftlock/data /var/lib/loftlock
		groupadd loftlock; groupadd -g 2000 team; useradd -u 1000 -G team,loftlock artist; useradd -u 1001 visitor
		systemd-run -q -u loftlock -p Group=loftlock loftlock serve --config /etc/loftlock/loftlock.toml
	END
done
run_in_guest 3 bash -e <<-END
	mkdir -m 755 /export; echo '/export 192.0.2.0/24(rw,root_squash,no_subtree_check,async)' >/etc/exports
	printf '[nfsd]\ngrace-time=10\n' >>/etc/nfs.conf; systemctl restart nfs-server
END
for number in 1 2; do
	wait_until 120 run_in_guest "$number" "loftlock run -w 5 /ready -- true || ! journalctl -u loftlock"
done

failure_count=0
# run_check USER DIRECTORY CHECK runs one check of nfs_checks.py on both clients at once.
run_check() {
	local number pid pids=() result=passed
	for number in 1 2; do
		run_in_guest "$number" "cd /; timeout 300 runuser -u $1 python3 /opt/python/nfs_checks.py $number $2 $3" </dev/null &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do
		wait "$pid" || result=FAILED
	done
	[[ $result == passed ]] || ((++failure_count))
	echo "NFS $version, $3 in $2 as $1: $result"
}

for version in "$@"; do
	# Only a supplementary group gives access to "team", and a squashed root has none.
	run_in_guest 3 bash -e <<-END
		mkdir /export/$version; cd /export/$version
		install -d -m 2770 -g team team; install -d -m 777 public; install -m 644 -o artist /etc/hosts public/readable
	END
	for number in 1 2; do
		run_in_guest "$number" bash -e <<-END
			mkdir -p /nfs /shows; install -d -o artist /own; chmod 666 /dev/fuse
			mount -t nfs -o vers=$version guest3:/export/$version /nfs
			systemd-run -q -G -u shows loftlock mount --allow-other /nfs /shows
			systemd-run -q -G -u own --uid artist loftlock mount /nfs /own
		END
		wait_until 120 run_in_guest "$number" "findmnt /shows && findmnt /own || ! journalctl -u shows -u own"
	done
	for check in counter appends entries replacement attributes removal; do
		run_check artist /shows/team "$check"
	done
	run_check visitor /shows permissions
	run_check root /shows/public counter
	run_check artist /own/public appends
	for check in run_once file_lock; do
		run_check artist /nfs/team "$check"
	done
	for number in 1 2; do
		run_in_guest "$number" 'systemctl stop shows own; umount /nfs; ! findmnt /own || ! journalctl -u own' </dev/null
	done
done

run_in_guest 1 mount -t nfs -o soft guest3:/export /nfs </dev/null
if run_in_guest 1 'timeout 20 loftlock mount /nfs /shows 2>&1 | grep -q option..soft' </dev/null; then
	echo "a soft mount is refused: passed"
else
	echo "a soft mount is refused: FAILED"
	((++failure_count))
fi
echo "$failure_count checks failed"
((failure_count == 0))
