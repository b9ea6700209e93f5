# Alert rules for one Loftlock cluster whose daemons are scraped as job "loftlock".
groups:
  - name: loftlock
    rules:
      - alert: LoftlockDaemonDown
        expr: up{job="loftlock"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The daemon on {{ $labels.instance }} does not answer."
          description: Applications on this machine can take no lock. Read the daemon's log.

      - alert: LoftlockNoCoordinator
        expr: max by (job) (loftlock_coordinator) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The cluster has no coordinator.
          description: Every node is suspended and keeps its locks. Start a majority of the voters or restore their network.

      - alert: LoftlockFencePending
        expr: max by (job) (loftlock_pending_fences) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A dead node is not fenced, and its locks block others.
          description: "`loftlock status` shows the error. Repair the fence device, or power the node off and run `loftlock fence ack`."

      - alert: LoftlockFenceDeviceDown
        expr: min by (job, node, device) (loftlock_fence_device_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Fence device {{ $labels.device }} of node {{ $labels.node }} fails its status check."
          description: A failure of that node could block its locks. The coordinator's log shows the agent's error.

      - alert: LoftlockNodeDemoted
        expr: max by (job, node) (loftlock_demotion_start_time_seconds) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is demoted since {{ $value | humanizeTimestamp }}."
          description: "Requests that may conflict with its locks wait until it answers or is fenced. `loftlock status` counts them."

      - alert: LoftlockNodeStallsRepeatedly
        expr: max by (job, node) (loftlock_repeated_demotions) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} keeps falling silent."
          description: Each stall delays the requests that depend on it. Check the machine's load, swap and network.

      - alert: LoftlockNodeSuspended
        expr: loftlock_state{state="suspended"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no lease and grants nothing."
          description: Check its network path to the voters.

      - alert: LoftlockNodeNotJoined
        expr: loftlock_state{state="joining"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot join the cluster."
          description: "`loftlock status` on that machine shows the reason."

      - alert: LoftlockDrainStalled
        expr: loftlock_state{state="draining"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not finish draining."
          description: A client still holds a lock, or no other node has memory for the groups.

      - alert: LoftlockRecoveryStalled
        expr: loftlock_recovering > loftlock_unmastered_groups
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Groups of the directory on {{ $labels.instance }} are not in service."
          description: A rebuild waits for every member's report or fence. Look for a suspended or dead node.

      - alert: LoftlockGroupsUnmastered
        expr: sum by (job) (loftlock_unmastered_groups) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups fit on no node."
          description: Their holders keep their locks, and new requests are refused. Start more nodes or release locks.

      - alert: LoftlockRequestsRefused
        expr: rate(loftlock_refusals_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses locks for lack of memory."
          description: Find the client that keeps its locks, or raise memory_cap.

      - alert: LoftlockMemoryHigh
        expr: loftlock_memory_used_bytes > 0.9 * loftlock_memory_admission_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is close to refusing locks."
          description: Raise memory_cap or add nodes.

      - alert: LoftlockMigrationRateHigh
        expr: sum by (job) (rate(loftlock_migrations_total{trigger!~"drain|operator"}[5m])) > 400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Groups keep changing masters.
          description: "`loftlock status` shows the triggers, and `loftlock remaster pause` stops the policy."

      - alert: LoftlockWaiterStuck
        expr: loftlock_longest_wait_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: "A request on {{ $labels.instance }} has waited for {{ $value | humanizeDuration }}."
          description: "loftlock_longest_wait_pid is the waiting process, and `loftlock locks PATH` shows the holders."

      - alert: LoftlockMountSourceHangs
        expr: loftlock_mount_source_hang_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "The source of a mount on {{ $labels.instance }} has not answered for {{ $value | humanizeDuration }}."
          description: "`loftlock status` shows the mount, and why its node is not fenced."
