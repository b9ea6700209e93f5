# shellcheck shell=bash
# Functions that run a cluster of three guests from the Debian package. Source this file from the repository's root.

# shellcheck source=test/guest/guest.sh
source test/guest/guest.sh
set -E
trap 'echo "failed in ${BASH_SOURCE[0]}:$LINENO, called from lines ${BASH_LINENO[*]}" >&2; print_logs' ERR

# One list for all tests, so that they share an image.
readonly guest_packages=(
	curl fence-agents fuse3 ipmitool jq libpam-systemd man-db multipath-tools open-iscsi sg3-utils stress-ng targetcli-fb
)

print_step() {
	echo "[$SECONDS s] $*"
}

print_logs() {
	local number
	for number in 1 2 3; do
		[[ -e $guest_directory/guest$number.pid ]] || continue
		run_in_guest "$number" "journalctl --no-pager --lines 40 --unit 'loftlock*'" </dev/null >&2 || true
	done
}

# require_failure COMMAND... fails if the command succeeds. Unlike !, it triggers set -e.
require_failure() {
	if "$@"; then
		echo "expected a failure: $*" >&2
		return 1
	fi
}

# run_in_nodes COMMAND runs a shell command in guests 1 to 3 at the same time.
run_in_nodes() {
	local number pid pids=()
	for number in 1 2 3; do
		run_in_guest "$number" "set -e; $1" </dev/null &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do
		wait "$pid"
	done
}

# boot_guests NUMBER... starts the guests, and installs the package in guests 1 to 3.
boot_guests() {
	local number
	create_guest_network
	image=$(test/guest/build-image.sh "${guest_packages[@]}")
	for number in "$@"; do
		start_guest "$number" "$image"
	done
	packaging/build.sh "$shared_directory" >/dev/null
	cp -r clients/python "$shared_directory"
	# This holder ignores the loss of its lock.
	cat >"$shared_directory/holder.py" <<-'END'
		import subprocess, sys
		sys.path.insert(0, "/shared/python")
		import loftlock
		with loftlock.FileLock(sys.argv[1]):
		    subprocess.run(sys.argv[2], shell=True)
	END
	wait_for_guest "$@"
	run_in_nodes 'dpkg --install /shared/loftlock_*.deb >/dev/null'
}

# configure_cluster follows docs/operations.md with the template on standard input, and starts no daemon.
configure_cluster() {
	cat >"$shared_directory/template.toml"
	run_in_guest 1 'loftlock init --no-quorum-file --dir cluster --template /shared/template.toml guest{1..3} && cp -r cluster /shared' >/dev/null
	# shellcheck disable=SC2016 # The guest's shell expands it.
	run_in_nodes 'cd /shared/cluster/$HOSTNAME
		install -m 600 loftlock.toml cluster.key /etc/loftlock/
		install -d -m 700 /var/lib/loftlock
		mv data/* /var/lib/loftlock/
		loftlock serve --check
		systemctl --quiet enable loftlock'
}

# wait_for_members NUMBER COUNT returns once guest NUMBER sees COUNT members, all active.
wait_for_members() {
	wait_until 400 run_in_guest "$1" \
		"loftlock status --json | jq -en 'input.nodes | length == $2 and all(.state == \"active\")'"
}

# has_metric LINE reports whether any node serves that line.
has_metric() {
	local metrics
	metrics=$(run_in_nodes 'curl --silent 127.0.0.1:7421/metrics || true')
	grep -qxF "$1" <<<"$metrics"
}
