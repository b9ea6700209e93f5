#!/bin/bash
# The conversions of path locks that the clients for Go, Python and C must agree on.
#
# Usage: conversions.sh PROGRAM OTHER_SOCKET DRIVER...
# DRIVER is a client of $LOFTLOCK_SOCKET that understands the commands connect, path, convert and unlock of
# clients/c/tests/driver.c. The other holders use OTHER_SOCKET. The files are created in the working directory.
# shellcheck disable=SC2317 # The cases are called by name.
set -euo pipefail
readonly program=$1 other_socket=$2 driver=("${@:3}") root=$PWD
readonly ok=0 would_block=1 deadlock=4 path_changed=7

fail() {
	echo "$case_name: $*" >&2
	exit 1
}

wait_until() {
	local -r deadline=$((SECONDS + 30))
	until "$@"; do
		((SECONDS < deadline)) || fail "timeout while waiting for: $*"
		sleep 0.01
	done
}

# expect_status STATUS COMMAND
expect_status() {
	local status message
	echo "$2" >&"$driver_input"
	read -r -t 30 status message <&"$driver_output" || fail "\"$2\" has no answer"
	[[ $status == "$1" ]] || fail "\"$2\" has status $status, expected $1: $message"
}

# start_lock MODE PATH [RUN_ARGUMENT...] locks PATH in a new driver, which runs under `run` if that has arguments.
start_lock() {
	local wrapper=()
	(($# == 2)) || wrapper=("$program" run "${@:3}" --)
	mkfifo input output
	"${wrapper[@]}" "${driver[@]}" <input >output {release_input}>&- &
	exec {driver_input}>input {driver_output}<output
	expect_status "$ok" "connect 0"
	expect_status "$ok" "path 0 $1 $2"
}

# start_other RUN_ARGUMENT... requests a lock on the other node, and keeps it until stop_others.
start_other() {
	rm -f granted
	other_label=$$-$case_name-${#other_pids[@]}
	"$program" run --socket "$other_socket" --label "case=$other_label" "$@" -- \
		sh -c ': >granted; cat' <&"$release_output" {driver_input}>&- {release_input}>&- &
	other_pids+=($!)
}

start_holder() {
	start_other "$@"
	wait_until test -e granted
}

is_waiting() { [[ $("$program" locks --socket "$other_socket" --waiting --json) == *"$other_label"* ]]; }

start_waiter() {
	start_other "$@"
	wait_until is_waiting
}

stop_others() {
	exec {release_input}>&-
	for pid in "${other_pids[@]}"; do wait "$pid" || (($? == 76)); done
	other_pids=()
}

expect_conflict() {
	local status=0
	"$program" run --socket "$other_socket" -n -E9 "$@" -- true || status=$?
	((status == 9)) || fail "run -n $* has status $status, expected a conflict"
}

# expect_exclusion RUN_ARGUMENT... checks that a conversion to EX and such a lock exclude each other in both orders.
expect_exclusion() {
	expect_status "$would_block" "convert 0 timeout=0 EX"
	stop_others
	expect_status "$ok" "convert 0 EX"
	expect_conflict "$@"
}

case_link_of_writer() {
	start_lock NL "$PWD/shot/scene"
	start_holder shot/new
	ln shot/scene shot/new
	expect_exclusion shot/new
}

case_link_of_reader() {
	start_lock PR shot/scene
	start_holder -s shot/new
	ln shot/scene shot/new
	expect_exclusion -s shot/new
}

case_link_of_waiter() {
	ln shot/scene shot/link
	start_lock PR shot/scene
	start_waiter shot/link
	expect_status "$ok" "convert 0 EX"
	expect_conflict -s shot/scene
}

case_created_file() {
	start_lock NL shot/new
	touch shot/new && ln shot/new shot/link
	start_holder -s shot/link
	expect_exclusion -s shot/link
}

case_renamed_file() {
	start_lock PR shot/scene
	mv shot/scene shot/renamed
	start_holder -s shot/renamed
	expect_exclusion -s shot/renamed
}

case_new_link_into_tree() {
	start_lock NL "$PWD/current"
	ln -s shot/scene current
	start_holder --tree shot
	expect_exclusion -s --tree shot
}

case_shared_tree() {
	start_lock PR shot/scene
	start_holder -s --tree shot
	expect_exclusion -s --tree shot
}

case_shared_job() {
	start_lock PR shot -s --tree shot
	start_holder -s shot
	expect_status "$deadlock" "convert 0 timeout=0 EX"
}

case_exclusive_job() {
	start_lock PR shot --tree shot
	expect_status "$ok" "convert 0 EX"
}

case_waiters_with_two_spellings() {
	ln -s shot current
	start_lock PR "$PWD/current/scene"
	start_waiter "$PWD/shot/scene"
	start_waiter -s "$PWD/current/scene"
	expect_status "$deadlock" "convert 0 EX"
}

case_rename_after_conversion() {
	start_lock PR shot/new
	touch shot/new
	expect_status "$ok" "convert 0 EX"
	start_holder shot/published
	mv shot/new shot/published
	unlock_status=$path_changed
}

run_case() {
	local -r case_name=$1
	local other_pids=() other_label unlock_status=$ok
	mkdir -p "$root/$case_name/shot" && cd "$root/$case_name" && touch shot/scene && mkfifo release
	# shellcheck disable=SC2094 # The other holders read the pipe until this process closes it.
	exec {release_input}<>release {release_output}<release
	"$case_name"
	expect_status "$unlock_status" "unlock 0"
	exec {driver_input}>&-
	stop_others
	wait
}

failure_count=0
for name in $(compgen -A function case_); do
	run_case "$name" &
	wait $! || ((++failure_count))
done
exit "$failure_count"
