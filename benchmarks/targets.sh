#!/usr/bin/env bash
# Runs the main scenarios of `loftlock bench` on one machine with 32 cores, and prints one line for each.
# To compare two releases, run it alternately with each one's executable.
#
# Usage: targets.sh LOFTLOCK [NAME,...|all [BENCH_FLAG...]]
set -euo pipefail

readonly loftlock=${1:?usage: targets.sh LOFTLOCK [NAME,...|all [BENCH_FLAG...]]} selection=,${2:-all}, extra_flags=("${@:3}")

readonly latency_fields='p50: .acquire_p50_us, p99: .acquire_p99_us'
readonly steady_fields="$latency_fields"', p999: .acquire_p999_us, echo_p99: .echo_p99_us, first_p50: .latency.first_use.p50_us, ops_cpu: .ops_per_daemon_cpu_second'
readonly delay_fields='p99: .acquire_p99_us, over_42ms: .delayed_42ms_fraction, over_1500ms: .delayed_1500ms_fraction, recovery_s: .recovery_seconds'

# run_scenario NAME FIELDS FLAG... prints the jq object FIELDS of one run, and each error count that is not zero.
run_scenario() {
	local -r name=$1 fields=$2
	shift 2
	[[ $selection == ,all, || $selection == *",$name,"* ]] || return 0
	# A run with a violation has a nonzero status, and still a result.
	{ "$loftlock" bench --json "$@" "${extra_flags[@]}" 2>/dev/null || true; } | jq -rs --arg name "$name" '
		def shorten: if type != "number" then . elif . >= 100 then round else . * 10000 | round / 10000 end;
		first // error("\($name) has no result")
		| {'"$fields"'} + ((.check.violation_counts | with_entries(.key += "_violations")) + {refused: .refused_count,
			suspended: .unplanned_suspension_count, failed: .unplanned_failure_count} | with_entries(select(.value > 0)))
		| [$name, (to_entries[] | select(.value != null) | "\(.key)=\(.value | shorten)")] | join(" ")' || true
}

run_scenario studio "$steady_fields"', handoff_p99: .latency.release_to_grant.p99_us, revocation_p99: .latency.reader_revocation.p99_us,
	conflict_p99: .latency.conflicting.p99_us, imbalance: .mastery_max_over_mean, shot_s: .hot_shots.median_seconds_to_local' \
	--nodes 96 --resources 3000000 --memory-cap 150MB --names mixed --duration 11s --echo-duration 2s
run_scenario job-launch "$latency_fields"', local: .no_network_fraction' \
	--scenario job-launch --nodes 96 --resources 3000000 --memory-cap 150MB --names mixed --duration 11s --echo-duration 0
run_scenario job-launch-delegated "$latency_fields"', local: .no_network_fraction' --allow-delegation \
	--scenario job-launch --nodes 96 --resources 3000000 --memory-cap 150MB --names mixed --duration 11s --echo-duration 0
run_scenario saturation 'ops: .ops_per_second, ops_cpu: .ops_per_daemon_cpu_second' \
	--nodes 16 --resources 1000000 --rate 0 --warmup 1500ms --duration 2s --names mixed --echo-duration 0
run_scenario footprint 'bytes: .bytes_per_resource, idle_bytes: .idle_resident_bytes' \
	--scenario footprint --nodes 4 --resources 2500000 --names frames --echo-duration 0
run_scenario heavy-master "$delay_fields"', p999: .acquire_p999_us, cap: .peak_memory_fraction' \
	--scenario heavy-master --nodes 16 --resources 10000000 --warmup 1s --duration 3s --echo-duration 0
run_scenario stalls 'p99: .acquire_p99_us, p999: .acquire_p999_us' \
	--scenario stalls --nodes 16 --resources 1000000 --rate 40000 --names mixed --duration 18s --echo-duration 0
run_scenario stale-reports "$latency_fields"', migrations: .migrations_per_second, cores: .daemon_cores' \
	--scenario stale-reports --nodes 12 --names mixed --duration 12s --echo-duration 0
run_scenario rack-loss "$delay_fields" \
	--scenario rack-loss --nodes 32 --resources 1000000 --rate 30000 --names mixed --duration 15s --echo-duration 0
run_scenario fleet-loss "$delay_fields" \
	--scenario fleet-loss --nodes 80 --workers 64 --resources 1000000 --rate 30000 --memory-cap 256MiB --names mixed --duration 15s --echo-duration 0
run_scenario worker-churn "$delay_fields" \
	--scenario worker-churn --nodes 80 --workers 64 --resources 1000000 --rate 30000 --memory-cap 256MiB --names mixed --duration 15s --echo-duration 0
