#!/usr/bin/env bash
# Tests fence_ipmilan against ipmi_sim from the package openipmi, which switches the guests' power. See docs/testing.md.
set -euo pipefail
cd "$(dirname "$0")/../.."
# shellcheck source=test/guest/cluster.sh
source test/guest/cluster.sh

# start_bmc NUMBER serves that guest's BMC on port 623NUMBER of the host.
start_bmc() {
	local prefix=$guest_directory/bmc$1
	cat >"$prefix.conf" <<-END
		name "bmc$1"
		set_working_mc 0x20
		startlan 1
		addr $host_address 623$1
		priv_limit admin
		allowed_auths_admin md5
		guid 0000000000000000000000000000000$1
		endlan
		chassis_control "$PWD/test/guest/chassis-control.sh $guest_directory $image $1"
		user 2 true "fence" "bmc-password" admin 10 md5
	END
	cat >"$prefix.commands" <<-END
		mc_setbmc 0x20
		mc_add 0x20 0 no-device-sdrs 0 0 0 0x80 0 0
		mc_enable 0x20
	END
	mkdir "$prefix"
	start_host_server "bmc$1" ipmi_sim -n -c "$prefix.conf" -f "$prefix.commands" -s "$prefix"
}

boot_guests 1 2 3
for number in 1 2 3; do
	start_bmc "$number"
done
run_in_nodes 'echo bmc-password >/etc/loftlock/password'
configure_cluster <<END
[fence]
method = "agent"
status_interval = "60s"

[[fence.device]]
agent = "fence_ipmilan"
action = "reboot"

[fence.device.parameters]
ip = "$host_address"
ipport = "623{node}"
username = "fence"
password_script = "cat /etc/loftlock/password"
# ipmi_sim does not answer the query for cipher suites, so each ipmitool call takes 10 s, as on a slow BMC.
lanplus = "1"
power_wait = "10"
END

print_step "a machine without ipmitool is refused"
run_in_guest 3 'mv /usr/bin/ipmitool{,.saved}'
require_failure run_in_guest 3 'loftlock serve --check'
run_in_guest 3 'mv /usr/bin/ipmitool{.saved,}'

print_step "the coordinator checks the devices"
run_in_nodes 'systemctl start loftlock'
wait_for_members 1 3
wait_until 200 has_metric 'loftlock_fence_device_up{node="3",device="1"} 1'

print_step "a stalled node is power-cycled once before its lock is granted, and joins again"
run_in_guest 3 "systemd-run --quiet python3 /shared/holder.py /frame 'touch /run/held; sleep 1h'; sync"
wait_until 60 run_in_guest 3 test -e /run/held
run_in_guest 3 'systemctl kill --signal STOP loftlock'
run_in_guest 1 'time loftlock run -w 300 /frame -- true'
grep -qx 'off 3' "$guest_directory/power.log"
wait_for_members 1 3
[[ $(<"$guest_directory/power.log") == $'off 3\non 3' ]]

print_step "a wrong password shows in the metric"
wait_for_guest 3
run_in_nodes 'echo wrong >/etc/loftlock/password'
wait_until 300 has_metric 'loftlock_fence_device_up{node="2",device="1"} 0'
print_step passed
