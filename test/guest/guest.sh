# shellcheck shell=bash
# Functions that run QEMU guests under software emulation. A test script sources
# this file and calls create_guest_network first. It needs root, qemu-system-x86,
# qemu-utils, iproute2 and openssh-client.
#
# Guest N (1 to 9) is guestN at 192.0.2.N. The guests share a bridge in a network
# namespace that has no route out; a server started with start_host_server is at
# $host_address. $shared_directory is mounted on /shared in each guest.
# LOFTLOCK_GUEST_KEEP=1 keeps $guest_directory, which holds the console logs.

readonly host_address=192.0.2.254
# Boot takes about 30 s under emulation on an idle core.
readonly boot_timeout_seconds=400

# create_guest_network creates the namespace and the directories, and removes them and all guests at exit.
create_guest_network() {
	guest_directory=$(mktemp -d -t loftlock-guest.XXXXXX)
	guest_namespace=${guest_directory##*/}
	shared_directory=$guest_directory/shared
	mkdir "$shared_directory"
	ip netns add "$guest_namespace"
	trap remove_guest_network EXIT
	ip -n "$guest_namespace" link set lo up
	ip -n "$guest_namespace" link add bridge0 address 52:54:00:00:00:fe up type bridge
	ip -n "$guest_namespace" address add "$host_address/24" dev bridge0
}

remove_guest_network() {
	# The namespace contains only the guests, their SSH connections and the host servers.
	ip netns pids "$guest_namespace" | xargs -r kill -KILL 2>/dev/null || true
	ip netns delete "$guest_namespace"
	if [[ -n ${LOFTLOCK_GUEST_KEEP:-} ]]; then
		echo "kept $guest_directory" >&2
	else
		rm -rf "$guest_directory"
	fi
}

# run_on_host COMMAND... runs a program of the host in the guests' network.
run_on_host() {
	ip netns exec "$guest_namespace" "$@"
}

# start_host_server NAME COMMAND... starts a server in the guests' network, with its output in NAME.log.
start_host_server() {
	run_on_host setsid --fork "${@:2}" </dev/null >>"$guest_directory/$1.log" 2>&1
}

# start_guest NUMBER IMAGE_DIRECTORY [QEMU_ARGUMENT...] powers a guest on and returns at once. A guest that ran
# before keeps its disk. GUEST_MEMORY_MIB, GUEST_CPU_COUNT and GUEST_KERNEL_ARGUMENTS override the defaults.
start_guest() {
	local number=$1 image_directory=$2 prefix=$guest_directory/guest$1
	local kernel_arguments="root=/dev/vda rw console=ttyS0 mitigations=off systemd.hostname=guest$number"
	if [[ ! -e $prefix.qcow2 ]]; then
		qemu-img create -q -f qcow2 -F raw -b "$image_directory/root.img" "$prefix.qcow2"
		cp "$image_directory/ssh-key" "$prefix.key"
		ip -n "$guest_namespace" tuntap add "tap$number" mode tap
		ip -n "$guest_namespace" link set "tap$number" master bridge0 up
	fi
	run_on_host qemu-system-x86_64 -daemonize -pidfile "$prefix.pid" -nodefaults -display none \
		-machine q35 -accel tcg,thread=multi -smp "${GUEST_CPU_COUNT:-1}" -m "${GUEST_MEMORY_MIB:-768}" \
		-kernel "$image_directory/vmlinuz" -initrd "$image_directory/initrd.img" \
		-append "$kernel_arguments ${GUEST_KERNEL_ARGUMENTS:-}" \
		-drive "file=$prefix.qcow2,if=virtio" -device virtio-rng-pci \
		-chardev "file,id=console,path=$prefix.log,append=on" -serial chardev:console \
		-netdev "tap,id=network,ifname=tap$number,script=no,downscript=no" \
		-device "virtio-net-pci,netdev=network,romfile=,mac=52:54:00:00:00:0$number" \
		-virtfs "local,path=$shared_directory,mount_tag=shared,security_model=none" "${@:3}" </dev/null
}

# power_off_guest NUMBER cuts a guest's power.
power_off_guest() {
	local prefix=$guest_directory/guest$1
	disconnect_guest "$1"
	[[ -e $prefix.pid ]] || return 0
	kill "$(<"$prefix.pid")"
	wait_until 30 test ! -e "$prefix.pid"
}

# reboot_guest NUMBER shuts a guest down through systemd and returns once it has booted again.
reboot_guest() {
	local boot_id
	boot_id=$(run_in_guest "$1" cat /proc/sys/kernel/random/boot_id </dev/null)
	run_in_guest "$1" systemctl reboot </dev/null || true # The connection may close before the reply.
	disconnect_guest "$1"
	wait_until "$boot_timeout_seconds" run_in_guest "$1" "! grep -q $boot_id /proc/sys/kernel/random/boot_id"
}

# wait_for_guest NUMBER... returns once each guest accepts commands.
wait_for_guest() {
	local number
	for number in "$@"; do
		wait_until "$boot_timeout_seconds" run_in_guest "$number" true || {
			tail -n 30 "$guest_directory/guest$number.log" >&2
			return 1
		}
	done
}

# run_in_guest NUMBER COMMAND... runs a shell command as root, with the caller's standard input and output.
run_in_guest() {
	local prefix=$guest_directory/guest$1
	run_on_host ssh -F none -i "$prefix.key" -o BatchMode=yes -o LogLevel=ERROR \
		-o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o KexAlgorithms=curve25519-sha256 \
		-o ConnectTimeout=20 -o ServerAliveInterval=5 -o ServerAliveCountMax=24 \
		-o ControlMaster=auto -o ControlPersist=yes -o "ControlPath=$prefix.ssh" "root@192.0.2.$1" "${@:2}"
}

disconnect_guest() {
	ssh -F none -o "ControlPath=$guest_directory/guest$1.ssh" -O exit "guest$1" 2>/dev/null || true
}

# wait_until TIMEOUT_SECONDS COMMAND... repeats a command until it succeeds, and prints its last output on a timeout.
wait_until() {
	local deadline=$((SECONDS + $1)) output
	until output=$("${@:2}" 2>&1 </dev/null); do
		if ((SECONDS >= deadline)); then
			printf 'timeout after %d s: %s\n%s\n' "$1" "${*:2}" "$output" >&2
			return 1
		fi
		sleep 0.5
	done
}
