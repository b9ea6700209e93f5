package daemon

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/sys/forkwait"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const metricsTimeout = 30 * time.Second

// listenForMetrics binds the metrics address and returns a function that starts serving it.
func (d *Daemon) listenForMetrics(isUrgent bool) (serve func(), err error) {
	if d.config.Metrics.Listen == "" {
		return func() {}, nil
	}
	address, err := d.transport.ResolveListenAddress(d.config.Metrics.Listen)
	if err != nil {
		return nil, fmt.Errorf("metrics.listen: %w", err)
	}
	var listener net.Listener
	if isUrgent { // A wait for the port would use up the clients' time.
		listener, err = new(net.ListenConfig).Listen(d.ctx, "tcp", address)
	} else {
		listener, err = forkwait.ListenTCP(d.ctx, net.ListenConfig{}, address)
	}
	if err != nil {
		return nil, fmt.Errorf("metrics.listen: %w", err)
	}
	connections := &d.metricsConnections
	connections.Listener = listener
	connections.closed.L = &connections.mutex
	connections.getLimitBytes = func() int64 { return computeBufferLimits(d.capBytes.Load()).metricsBytes }
	routes := http.NewServeMux()
	routes.HandleFunc("GET /metrics", d.serveMetrics)
	routes.HandleFunc("GET /ready", d.serveReadiness)
	server := &http.Server{
		Handler:        routes,
		ReadTimeout:    metricsTimeout,
		WriteTimeout:   metricsTimeout,
		MaxHeaderBytes: maxMetricsHeaderBytes,
		ConnState:      connections.trackState,
		ErrorLog:       slog.NewLogLogger(d.logger.Handler(), slog.LevelWarn),
	}
	d.addCleanup(func() {
		d.logCloseError(server.Close())
		_ = listener.Close() // the server has closed it, unless it never started
	})
	return func() {
		d.goroutines.Go(func() {
			if err := server.Serve(connections); !errors.Is(err, http.ErrServerClosed) {
				d.logger.Error("the metrics server stopped", "error", err)
			}
		})
	}, nil
}

// serveReadiness answers with the node's state, and with status 200 only if the node grants new locks.
func (d *Daemon) serveReadiness(response http.ResponseWriter, _ *http.Request) {
	state := "stopped"
	_ = d.runInline(func() { state = d.getState() }) // It fails only if the daemon has stopped.
	response.Header().Set("Content-Type", "text/plain; charset=utf-8")
	if state != wire.NodeActive {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(response, state)
}

func (d *Daemon) serveMetrics(response http.ResponseWriter, _ *http.Request) {
	status, err := d.GetNodeStatus()
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	response.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	writer := bufio.NewWriter(response)
	writeMetrics(metricWriter{writer}, &status, d.runner.GetLocalStatus())
	d.fencing.writeMetrics(metricWriter{writer})
	d.writeMountMetrics(metricWriter{writer}, status.Process.Mounts)
	d.writeWaitMetrics(metricWriter{writer})
	_ = writer.Flush() // the scraper sees a broken connection by itself
}

// metricWriter writes the Prometheus text format. Names and labels are constants
// of this program, never users' text. The Prometheus client library is not used,
// because its initialization slows down every `loftlock run` (journal/event-loop.md).
type metricWriter struct{ io.Writer }

func (w metricWriter) writeFamily(name, kind, help, label string, samples map[string]float64) {
	fmt.Fprintf(w, "# HELP %s %s\n# TYPE %s %s\n", name, help, name, kind)
	for _, value := range slices.Sorted(maps.Keys(samples)) {
		labels := ""
		if label != "" {
			labels = fmt.Sprintf("{%s=%q}", label, value)
		}
		fmt.Fprintf(w, "%s%s %s\n", name, labels, strconv.FormatFloat(samples[value], 'f', -1, 64))
	}
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.writeFamily(name, "gauge", help, "", map[string]float64{"": value})
}

func (w metricWriter) writeCounter(name, help string, value float64) {
	w.writeFamily(name, "counter", help, "", map[string]float64{"": value})
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func writeMetrics(w metricWriter, node *wire.NodeStatus, cluster membership.Status) {
	process := node.Process
	states := map[string]float64{wire.NodeJoining: 0, wire.NodeReplaying: 0, wire.NodeActive: 0, wire.NodeSuspended: 0, wire.NodeDraining: 0}
	states[node.State] = 1
	w.writeFamily("loftlock_state", "gauge", "1 for the node's current state.", "state", states)
	w.writeGauge("loftlock_lease_remaining_seconds", "Time until the node is suspended unless its lease is renewed.", process.LeaseSeconds)
	w.writeGauge("loftlock_epoch", "Epoch of the node's view.", float64(cluster.Epoch))
	w.writeGauge("loftlock_members", "Members in the node's view.", float64(len(cluster.Nodes)))
	w.writeGauge("loftlock_voter", "1 if the node is a voter.", convertBool(node.IsVoter))
	w.writeGauge("loftlock_coordinator", "1 if the node is the coordinator.", convertBool(cluster.CoordinatorNode == node.Node))
	w.writeGauge("loftlock_pending_fences", "Dead members that are not yet fenced, as far as the node knows.", float64(len(cluster.Fences)))
	writeDemotionMetrics(w, &cluster.ClusterStatus)
	w.writeGauge("loftlock_clients", "Client connections.", float64(process.ClientCount))
	w.writeGauge("loftlock_peer_connections", "Lock connections to other members.", float64(process.PeerCount))
	w.writeGauge("loftlock_memory_cap_bytes", "The cap on lock memory.", float64(node.CapBytes))
	w.writeCounter("process_cpu_seconds_total", "User and system CPU time.", process.CPUSeconds)
	w.writeGauge("process_resident_memory_bytes", "Resident memory.", float64(process.ResidentBytes))
	w.writeGauge("loftlock_uptime_seconds", "Age of this incarnation.", process.UptimeSeconds)
	if node.Engine != nil {
		w.writeGauge("loftlock_unreachable_members", "Members that acknowledge no lock traffic.", float64(len(node.Load.Unreachable)))
		writeEngineMetrics(w, node.Engine)
	}
}

// writeDemotionMetrics only counts the workers. With a label for each, every node would have a series for each lost one.
func writeDemotionMetrics(w metricWriter, cluster *wire.ClusterStatus) {
	isWorker, demotedWorkerCount := make(map[uint32]bool), 0
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; node.Role == wire.RoleWorker {
			isWorker[node.Node] = true
		}
	}
	startTimes, unstableCounts := map[string]float64{}, map[string]float64{}
	for _, demotion := range cluster.Demotions {
		if isWorker[demotion.Node] {
			demotedWorkerCount += int(convertBool(!demotion.DemotedSince.IsZero()))
			continue
		}
		node := strconv.FormatUint(uint64(demotion.Node), 10)
		if !demotion.DemotedSince.IsZero() {
			startTimes[node] = float64(demotion.DemotedSince.Unix())
		}
		if demotion.RecentCount > 1 {
			unstableCounts[node] = float64(demotion.RecentCount)
		}
	}
	w.writeGauge("loftlock_workers", "Workers in the node's view.", float64(len(isWorker)))
	w.writeGauge("loftlock_silent_workers", "Workers that are demoted.", float64(demotedWorkerCount))
	w.writeFamily("loftlock_demotion_start_time_seconds", "gauge", "Unix time since which a server is demoted.", "node", startTimes)
	w.writeFamily("loftlock_repeated_demotions", "gauge", "Recent demotions of a server that has had several.", "node", unstableCounts)
}

func writeEngineMetrics(w metricWriter, statistics *wire.EngineStatistics) {
	w.writeGauge("loftlock_memory_used_bytes", "Lock memory in use.", float64(statistics.UsedBytes))
	w.writeGauge("loftlock_memory_peak_bytes", "Highest lock memory of this incarnation.", float64(statistics.PeakBytes))
	w.writeGauge("loftlock_memory_admission_bytes", "Lock memory above which new locks are refused.", float64(statistics.AdmissionBytes))
	w.writeFamily("loftlock_memory_role_bytes", "gauge", "Lock memory by role.", "role", map[string]float64{
		"requester": float64(statistics.RequesterBytes),
		"master":    float64(statistics.MasteredBytes),
		"buffer":    float64(statistics.BufferBytes),
	})
	w.writeGauge("loftlock_mastered_groups", "Groups that the node masters.", float64(statistics.MasteredGroups))
	w.writeGauge("loftlock_mastered_resources", "Resources that the node masters.", float64(statistics.MasteredResources))
	w.writeGauge("loftlock_directory_entries", "Groups in the node's directory shards.", float64(statistics.DirectoryEntries))
	w.writeGauge("loftlock_backup_shards", "Other nodes' directory shards of which the node has a complete backup.", float64(statistics.BackupShards))
	w.writeGauge("loftlock_backup_entries", "Groups in the node's copies of other nodes' directory shards.", float64(statistics.BackupEntries))
	w.writeGauge("loftlock_held_locks", "Locks that the node's clients hold.", float64(statistics.HeldLocks))
	w.writeGauge("loftlock_pending_requests", "Unanswered requests of the node's clients.", float64(statistics.PendingRequests))
	w.writeCounter("loftlock_operations_total", "Locks, conversions and releases of the node's clients.", float64(statistics.OperationCount))
	w.writeFamily("loftlock_grants_total", "counter", "Grants to the node's clients, by location of the master.", "master", map[string]float64{
		"local":  float64(statistics.LocalGrantCount),
		"remote": float64(statistics.RemoteGrantCount),
	})
	w.writeCounter("loftlock_lookups_total", "Directory lookups.", float64(statistics.LookupCount))
	w.writeCounter("loftlock_refusals_total", "Requests refused for lack of memory.", float64(statistics.RefusedCount))
	w.writeCounter("loftlock_deadlocks_total", "Requests failed to break a deadlock.", float64(statistics.DeadlockCount))
	w.writeCounter("loftlock_reclaims_total", "Idle locks that clients were asked to release.", float64(statistics.ReclaimCount))
	migrations := make(map[string]float64)
	for trigger, count := range statistics.Migrations {
		migrations[trigger] = float64(count)
	}
	w.writeFamily("loftlock_migrations_total", "counter", "Groups migrated away, by trigger.", "trigger", migrations)
	w.writeCounter("loftlock_migration_pause_seconds_total", "Time for which migrating groups were frozen.",
		time.Duration(statistics.MigrationPauseNanoseconds).Seconds())
	w.writeGauge("loftlock_policy_paused", "1 if the remastering policy is paused.", convertBool(statistics.PolicyPaused))
	w.writeCounter("loftlock_rebuilt_groups_total", "Groups rebuilt from their requesters.", float64(statistics.RebuiltGroupCount))
	w.writeCounter("loftlock_takeovers_total", "Groups taken from a demoted master.", float64(statistics.TakeoverCount))
	w.writeGauge("loftlock_awaited_groups", "Groups in which the node's clients wait for a demoted master.", float64(statistics.AwaitedGroups))
	w.writeGauge("loftlock_partial_groups", "Groups that the node serves without a demoted node's locks.", float64(statistics.PartialGroups))
	w.writeGauge("loftlock_parked_requests", "Requests that the node keeps until a silent node answers or is fenced.", float64(statistics.ParkedRequests))
	w.writeGauge("loftlock_recovering", "Shards and groups of the node's directory that are not in service.", float64(statistics.RecoveringCount))
	w.writeGauge("loftlock_unmastered_groups", "Groups that wait for a master with enough memory.", float64(statistics.UnmasteredCount))
	w.writeGauge("loftlock_last_recovery_seconds", "Duration of the node's part of the last recovery.",
		time.Duration(statistics.RecoveryNanoseconds).Seconds())
}
