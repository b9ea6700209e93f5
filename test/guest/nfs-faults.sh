#!/usr/bin/env bash
# Tests that a mount's locks outlast its requests to an NFS server, however the mount ends, and that a mount replaces a
# stale one on a kernel that cannot mount beneath it. Guest 1 is the server. The fence agent always fails, and
# failure_timeout is so long that no node requests its own fence.
# Usage: test/guest/nfs-faults.sh. LOFTLOCK_BINARY names another binary to test.
# shellcheck disable=SC2016 # The guests' shells expand the commands.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh

image_directory=$(test/guest/build-image.sh fuse3 nfs-kernel-server python3)
create_guest_network
for number in 1 2; do
	GUEST_CPU_COUNT=2 start_guest "$number" "$image_directory"
done
if [[ -n ${LOFTLOCK_BINARY:-} ]]; then
	cp "$LOFTLOCK_BINARY" "$shared_directory/loftlock"
else
	CGO_ENABLED=0 go build -o "$shared_directory/loftlock" ./cmd/loftlock
fi
"$shared_directory/loftlock" init --no-quorum-file --dir "$shared_directory/cluster" --fence-agent=/bin/false \
	guest{1=192.0.2.1,2=192.0.2.2} >/dev/null 2>&1
# While /run/delay exists, the proxy withholds a request that names both files of the rename, and all that follow it.
cat >"$shared_directory/proxy.py" <<-'END'
	import asyncio, os
	async def forward_data(reader, writer):
	    while data := await reader.read(1 << 20):
	        while b"first" in data and b"latest" in data and os.path.exists("/run/delay"):
	            open("/run/delayed", "w").close()
	            await asyncio.sleep(0.1)
	        writer.write(data)
	async def serve_client(client_reader, client_writer):
	    server_reader, server_writer = await asyncio.open_connection("192.0.2.1", 2049)
	    await asyncio.gather(forward_data(client_reader, server_writer), forward_data(server_reader, client_writer))
	async def run_proxy():
	    await (await asyncio.start_server(serve_client, "127.0.0.1", 2050)).serve_forever()
	asyncio.run(run_proxy())
END
wait_for_guest 1 2
exec </dev/null

start_daemon() {
	run_in_guest "$1" 'systemd-run -q -G -u loftlock loftlock serve'
}

start_mount() {
	wait_until 60 run_in_guest "$1" 'systemd-run -q -G -u shows -p KillMode=process loftlock mount /nfs /shows'
	wait_until 120 run_in_guest "$1" 'test -e /shows/marker'
}

run_in_guest 1 'mkdir /export; touch /export/marker; echo "/export 192.0.2.0/24(rw,insecure,no_root_squash,no_subtree_check)" >/etc/exports
	printf "[nfsd]\ngrace-time=10\n" >>/etc/nfs.conf; systemctl restart nfs-server'
for number in 1 2; do
	run_in_guest "$number" "cp /shared/loftlock /usr/bin; cp -r /shared/cluster/guest$number /etc/loftlock
		sed -i -e /^failure_timeout/d -e '1i failure_timeout = \"60s\"' /etc/loftlock/loftlock.toml
		[ $number = 2 ] || mv /etc/loftlock/data /var/lib/loftlock
		mkdir /nfs /shows; systemd-run -q python3 /shared/proxy.py"
	start_daemon "$number"
done
for number in 1 2; do
	wait_until 120 run_in_guest "$number" 'mount -t nfs -o vers=4.2,port=2050 127.0.0.1:/export /nfs'
	wait_until 120 run_in_guest "$number" 'loftlock run -w 5 /ready -- true'
	start_mount "$number"
done

# check_hung_rename COMMAND runs COMMAND on guest 2 while its rename hangs. Guest 1 must then wait with its own.
check_hung_rename() {
	run_in_guest 1 'cd /shows; echo 1 >first; echo 2 >second'
	run_in_guest 2 'rm -f /run/delayed; touch /run/delay; systemd-run -q python3 -c "import os; os.rename(\"/shows/first\", \"/shows/latest\")"'
	wait_until 60 run_in_guest 2 'test -e /run/delayed'
	run_in_guest 2 "$1"
	run_in_guest 1 '! timeout -s KILL 20 mv /shows/second /shows/latest'
	run_in_guest 2 'rm /run/delay'
	echo "passed: the locks outlast $1"
}

for signal in KILL TERM; do
	check_hung_rename "systemctl kill --kill-whom=main -s $signal shows"
	run_in_guest 1 'timeout -s KILL 60 mv /shows/second /shows/latest && sleep 2 && grep -qx 2 /export/latest'
	start_mount 2
done

for _ in 1 2 3; do
	run_in_guest 2 'dd if=/dev/zero of=/shows/large bs=1M count=200 2>/dev/null & sleep 1
		systemctl kill --kill-whom=main -s KILL shows; wait'
	run_in_guest 1 'timeout -s KILL 60 rm /shows/large'
	start_mount 2
done
echo "passed: a mount that is killed during writes needs no fence"

run_in_guest 2 'test "$(grep -c " /shows " /proc/mounts)" -le 2 && systemctl stop shows && ! findmnt /shows'
start_mount 2
echo "passed: stale mounts do not accumulate"

run_in_guest 2 'useradd artist; install -d -o artist /own; chmod 666 /dev/fuse /run/loftlock/*.sock*'
for _ in 1 2; do
	run_in_guest 2 'systemd-run -q --uid artist -p KillMode=process timeout -s KILL 8 loftlock mount /nfs /own'
	wait_until 60 run_in_guest 2 'runuser -u artist -- test -e /own/marker'
	wait_until 60 run_in_guest 2 'runuser -u artist -- stat -f /own 2>&1 | grep -q "not connected"'
	run_in_guest 2 'runuser -u artist -- sh -c "! loftlock mount --socket /missing /nfs /own && ! touch /own/late" 2>/dev/null'
done
echo "passed: a user other than root replaces a stale mount only if a daemon runs"

check_hung_rename 'systemctl kill --kill-whom=main -s KILL loftlock shows; sleep 2; systemd-run -q loftlock serve'
