#!/usr/bin/env bash
# Tests the Debian package under a live systemd: a boot without a quorum, a mount from fstab, a reboot
# with jobs running, and an overloaded machine that swaps. See docs/testing.md.
# shellcheck disable=SC2016 # The guests' shells expand the commands.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/cluster.sh
source test/guest/cluster.sh

require_no_fence() {
	[[ ! -e $shared_directory/fenced ]]
	run_in_nodes '! journalctl --unit loftlock | grep -E "declared a member dead|will be fenced"'
}

wait_for_mount() {
	wait_until 120 run_in_guest 3 'test -e /mnt/my-shows/marker'
}

wait_for_boot() {
	wait_until 200 run_in_guest 3 systemctl is-active multi-user.target
}

boot_guests 1 2 3
configure_cluster <<'END'
[fence]
method = "agent"
device = [{ agent = "touch", arguments = ["/shared/fenced"] }]
END
run_in_guest 3 'set -e; stat --file-system --format "cgroup file system: %T" /sys/fs/cgroup
	man loftlock-serve | grep -q -- --check
	mkdir /srv/shows /mnt/my-shows
	touch /srv/shows/marker
	echo "/srv/shows /mnt/my-shows fuse.loftlock _netdev,allow_other,lockspace=shows 0 0" >>/etc/fstab'

print_step "a boot with an invalid configuration finishes"
run_in_guest 3 'mv /etc/loftlock/cluster.key{,.saved}'
reboot_guest 3
wait_for_boot
run_in_guest 3 'mv /etc/loftlock/cluster.key{.saved,}'

print_step "a boot without a quorum finishes, and the mount appears once there is one"
reboot_guest 3
wait_for_boot
run_in_guest 3 'systemctl --quiet is-active loftlock && systemd-analyze blame | grep -E "loftlock.service|shows.mount"'
run_in_nodes 'systemctl start loftlock'
wait_for_members 1 3
wait_for_mount

print_step "the mount follows umount and mount"
run_in_guest 3 'umount /mnt/my-shows && test ! -e /mnt/my-shows/marker && mount /mnt/my-shows && cat /mnt/my-shows/marker'

print_step "SQLite, a writer, its lock and a bind mount survive a crash of the daemon, restarts and an upgrade"
run_in_guest 3 'cat >/root/database.py' <<'END'
import os, sqlite3
database = sqlite3.connect("/mnt/container/database")
database.execute("create table rows (number)")
row_count = 0
while not os.path.exists("/run/stop-writer"):
    with database:
        database.execute("insert into rows values (?)", (row_count,))
    row_count += 1
assert database.execute("select count(*) from rows").fetchone() == (row_count,)
assert database.execute("pragma integrity_check").fetchone() == ("ok",)
print(row_count, "transactions")
END
run_in_guest 3 'set -e
	mkdir /mnt/my-shows/shot /mnt/container; mount --bind /mnt/my-shows/shot /mnt/container
	(cd /mnt/container; exec 3>>log; flock 3
		until test -e /run/stop-writer; do echo line >&3; echo line >>/run/expected-log; sleep 0.1; done) &
	writer_pid=$!
	python3 /root/database.py &
	database_pid=$!
	until test -s /run/expected-log -a -s /mnt/container/database; do kill -0 $writer_pid $database_pid; sleep 0.1; done
	mount_unit=loftlock-mount-$(systemd-escape --path /mnt/my-shows).service
	# restart_units returns once only the daemon and a new mount run.
	restart_units() {
		local previous_pid=$(systemctl show --property MainPID --value "$mount_unit")
		systemctl restart "$@"
		timeout 100 sh -c "while pgrep --full -- --interi[m]= >/dev/null; do sleep 0.5; done"
		test ! -e "/proc/$previous_pid" -a "$(pgrep --count --runstates D,R,S --exact loftlock)" = 2
	}
	restart_units "$mount_unit"
	dpkg --install /shared/loftlock*.deb >/dev/null
	restart_units loftlock "$mount_unit"
	systemctl restart loftlock; echo content >/mnt/container/restarted
	systemctl kill --kill-who=main --signal=KILL loftlock; echo content >/mnt/container/killed
	flock --nonblock --conflict-exit-code 0 /mnt/my-shows/shot/log false
	touch /run/stop-writer; wait $writer_pid; wait $database_pid
	cmp /run/expected-log /mnt/container/log; umount /mnt/container'
require_no_fence

print_step "the first access starts an automount, also after an unmount"
run_in_guest 3 'set -e
	echo "/srv/shows /mnt/auto fuse.loftlock _netdev,lockspace=shows,x-systemd.automount 0 0" >>/etc/fstab
	systemctl daemon-reload; systemctl start mnt-auto.automount
	timeout 60 cat /mnt/auto/marker; systemctl stop mnt-auto.mount; timeout 60 cat /mnt/auto/marker'

print_step "a boot with a quorum mounts before remote-fs.target"
reboot_guest 3
wait_for_boot
run_in_guest 3 'systemctl --quiet is-active remote-fs.target && test -e /mnt/my-shows/marker'

print_step "a reboot lets jobs finish, and fences nobody"
# The job needs 20 s after SIGTERM, and then a new lock and the mount.
run_in_guest 3 'cat >/root/job.sh' <<'END'
trap 'sleep 20; loftlock run -w 10 /checkpoint -c "echo complete >/mnt/my-shows/frame"; exit' TERM
touch /run/job-started
while :; do sleep 1; done
END
run_in_guest 3 'systemd-run --quiet --unit job loftlock run /shot -- sh /root/job.sh
	systemd-run --quiet --unit orphan --property KillMode=process \
		setsid --fork python3 /shared/holder.py /orphan "touch /run/orphan-started; sleep 1h"'
wait_until 120 run_in_guest 3 'test -e /run/job-started -a -e /run/orphan-started'
reboot_guest 3
wait_for_members 1 3
run_in_guest 3 'grep -qx complete /srv/shows/frame'
run_in_guest 1 'loftlock run -n /shot -- true && loftlock run -n /orphan -- true'
require_no_fence

print_step "the daemon stays resident and scheduled beside 100 busy processes and twice the memory in use"
wait_for_boot
run_in_guest 3 'set -e; fallocate --length 2G /swap; chmod 600 /swap; mkswap --quiet /swap; swapon /swap
	status=/proc/$(systemctl show --property MainPID --value loftlock)/status
	stress-ng --quiet --vm 4 --vm-bytes 1500M --vm-keep --vm-populate --timeout 90 &
	sleep 45
	stress-ng --quiet --cpu 100 --timeout 30
	grep -E "VmRSS|VmSwap" "$status"
	grep pswpout /proc/vmstat
	grep -qE "VmSwap:\s+0 kB" "$status"
	grep -qE "pswpout [0-9]{6}" /proc/vmstat
	wait
	! journalctl --boot --unit loftlock | grep suspension'
require_no_fence

print_step "removing the package stops its units"
run_in_guest 3 'dpkg --purge loftlock >/dev/null && ! pgrep --list-full --exact loftlock'
wait_for_members 1 2
require_no_fence
print_step passed
