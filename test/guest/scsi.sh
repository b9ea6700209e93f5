#!/usr/bin/env bash
# Tests fence_scsi or fence_mpath against the Linux kernel's iSCSI target in guest 4. See docs/testing.md.
# Usage: test/guest/scsi.sh [fence_scsi|fence_mpath]
# shellcheck disable=SC2016 # The guests' shells expand the commands.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/cluster.sh
source test/guest/cluster.sh

readonly agent=${1:-fence_scsi} target=iqn.2000-01.invalid.loftlock:disk
disk=/dev/sda
[[ $agent == fence_scsi ]] || disk=/dev/mapper/mpatha
readonly write_command="dd if=/dev/zero of=$disk bs=4096 count=1 oflag=direct status=none"

boot_guests 1 2 3 4
run_in_guest 4 'targetcli >/dev/null' <<END
/backstores/fileio create disk /disk.img 64M
/iscsi create $target
/iscsi/$target/tpg1/luns create /backstores/fileio/disk
/iscsi/$target/tpg1/acls create $target.guest1
/iscsi/$target/tpg1/acls create $target.guest2
/iscsi/$target/tpg1/acls create $target.guest3
exit
END
run_in_nodes "echo InitiatorName=$target.\$HOSTNAME >/etc/iscsi/initiatorname.iscsi
	systemctl restart iscsid
	iscsiadm --mode discovery --type sendtargets --portal guest4 --login >/dev/null"
[[ $agent == fence_scsi ]] || run_in_nodes '
	printf "defaults {\n user_friendly_names yes\n find_multipaths no\n reservation_key 0xa%s\n}\n" "${HOSTNAME#guest}" \
		>/etc/multipath.conf
	systemctl restart multipathd'
wait_until 60 run_in_nodes "test -b $disk"
configure_cluster <<END
[fence]
method = "agent"
status_interval = "20s"
device = [{ agent = "$agent", parameters = { key = "0xA{node}", devices = "$disk" } }]
END
run_in_nodes 'systemctl start loftlock'
wait_for_members 1 3

print_step "members may write"
run_in_nodes "loftlock run -w 120 /block -- $write_command"
wait_until 120 has_metric 'loftlock_fence_device_up{node="3",device="1"} 1'

print_step "a fenced node cannot write while its old holder runs, although systemd restarts the daemon"
# The holder leaves a dirty page for the second block. An open descriptor keeps it from being flushed.
run_in_guest 3 "sysctl --quiet vm.dirty_writeback_centisecs=0
	systemd-run --quiet --unit opener sh -c 'exec sleep 1h <$disk'
	systemd-run --quiet --unit holder python3 /shared/holder.py /block \
		'echo stale | dd of=$disk bs=4096 seek=1 conv=sync; touch /run/held; sleep 1h'"
wait_until 60 run_in_guest 3 test -e /run/held
run_in_guest 3 'systemctl kill --kill-who main --signal KILL loftlock'
run_in_guest 1 "time loftlock run -w 120 /block -c 'echo current | dd of=$disk bs=4096 seek=1 conv=sync oflag=direct status=none'"
wait_until 120 run_in_guest 3 'journalctl --unit loftlock | grep "are clients of the previous daemon"'
require_failure run_in_guest 3 "$write_command"

print_step "the node is unfenced once that holder has exited, and its buffered write never arrives"
run_in_guest 3 'systemctl stop holder'
wait_for_members 1 3
run_in_guest 3 "loftlock run -w 120 /block -- $write_command && sync"
run_in_guest 2 "dd if=$disk bs=4096 skip=1 count=1 iflag=direct status=none | grep -aq current"

print_step "a reboot unfences the node"
reboot_guest 3
run_in_guest 3 'iscsiadm --mode node --login >/dev/null'
wait_for_members 1 3
run_in_guest 3 "loftlock run -w 120 /block -- $write_command"

print_step "a disk that has lost its reservation fails the check, and confirms no fence"
run_in_guest 3 "systemd-run --quiet --unit holder python3 /shared/holder.py /block 'touch /run/held; sleep 1h'"
wait_until 60 run_in_guest 3 test -e /run/held
run_in_guest 1 "sg_turs $disk; sg_persist --no-inquiry --out --clear --param-rk a1 $disk"
wait_until 120 has_metric 'loftlock_fence_device_up{node="3",device="1"} 0'
run_in_guest 3 'systemctl kill --kill-who main --signal KILL loftlock'
wait_until 120 run_in_guest 1 'loftlock status | grep "has no reservation"'
require_failure run_in_guest 1 'loftlock run -w 5 /block -- true'
print_step passed
