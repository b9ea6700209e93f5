package daemon

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// statusTimeout is how long a status query waits for the other nodes.
	statusTimeout = time.Second
	// Above maxFullStatusCount members, a query waits statusTimePerMember longer for each further
	// one. It may still not reach all, and the coordinator's reports then stand for the rest.
	maxFullStatusCount  = 128
	statusTimePerMember = 3 * time.Millisecond
	// maxConcurrentQueryCount bounds the memory of one status query's handshakes.
	maxConcurrentQueryCount = 48
)

// GetNodeStatus describes this node. It asks no other node.
func (d *Daemon) GetNodeStatus() (wire.NodeStatus, error) {
	local := d.runner.GetLocalStatus()
	status := wire.NodeStatus{
		Node: d.config.Node, Name: d.config.Name, Address: d.config.Address, Incarnation: d.incarnation,
		Role: d.config.Role.String(), Rack: d.config.Rack, Site: d.config.Site,
		IsVoter: local.IsVoter, CapBytes: d.capBytes.Load(), Error: local.WaitReason,
		Process: readProcessStatus(d.startTime),
	}
	err := d.runInline(func() {
		status.State = d.getState()
		if failure := cmp.Or(d.fencing.refusal, d.drain.failure); failure != nil {
			status.Error = failure.Error()
		}
		status.Process.DrainWaits, status.Process.Mounts = d.describeDrainWaits(), d.listMounts()
		status.Process.ReplayPIDs = d.listAwaitedPIDs()
		status.Process.ClientCount, status.Process.PeerCount = len(d.clients), d.mesh.CountLinks()
		status.Process.LeaseSeconds = max(d.leaseDeadline-d.now, 0).Seconds()
		if d.engine != nil {
			statistics := d.engine.GetStatistics()
			status.Engine, status.Load = &statistics, d.engine.GetLoadReport()
		}
	})
	return status, err
}

func (d *Daemon) getState() string {
	switch {
	case !d.isReady:
		return wire.NodeJoining
	case d.replay.isActive():
		return wire.NodeReplaying
	case d.drain.isDraining:
		return wire.NodeDraining
	case d.leaseDeadline <= d.now || d.fencing.refusal != nil:
		return wire.NodeSuspended
	}
	return wire.NodeActive
}

// readProcessStatus leaves a figure zero if the kernel does not report it.
func readProcessStatus(startTime time.Time) *wire.ProcessStatus {
	status := &wire.ProcessStatus{PID: os.Getpid(), UptimeSeconds: time.Since(startTime).Seconds()}
	status.BootID, _ = procfs.ReadBootID()
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		status.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	content, _ := os.ReadFile("/proc/self/status")
	readBytes := func(field string) (kibibytes int64) {
		_, value, _ := bytes.Cut(content, []byte("\n"+field+":"))
		_, _ = fmt.Fscan(bytes.NewReader(value), &kibibytes)
		return kibibytes << 10
	}
	status.ResidentBytes, status.PeakResidentBytes = readBytes("VmRSS"), readBytes("VmHWM")
	return status
}

// requestClusterStatus answers call from a collection that starts after it. One
// collection runs at a time and serves all calls that waited for it.
func (d *Daemon) requestClusterStatus(call adminCall) {
	d.statusRequests = append(d.statusRequests, call)
	d.startStatusCollection()
}

func (d *Daemon) startStatusCollection() {
	if d.isCollectingStatus || len(d.statusRequests) == 0 {
		return
	}
	calls := d.statusRequests
	d.statusRequests, d.isCollectingStatus = nil, true
	var members []view.Member
	if d.view != nil {
		members = d.listNodes()
	}
	var restrictedPayload []byte
	needsRestricted := slices.ContainsFunc(calls, func(call adminCall) bool { return !call.client.isOperator })
	d.computeAnswer(func(context.Context) (any, error) {
		status, err := d.collectClusterStatus(members)
		if err == nil && needsRestricted {
			restrictedPayload, err = encodeWithoutNames(status)
		}
		return status, err
	}, func(payload []byte, err error) {
		for _, call := range calls {
			if call.client.isOperator {
				call.finish(payload, err)
			} else {
				call.finish(restrictedPayload, err)
			}
		}
		d.isCollectingStatus = false
		d.startStatusCollection()
	})
}

// collectClusterStatus asks the coordinator and members at the same time.
func (d *Daemon) collectClusterStatus(members []view.Member) (wire.ClusterStatus, error) {
	var queries sync.WaitGroup
	var summary membership.Status
	queries.Go(func() { summary = d.runner.GetStatus(d.ctx) })

	excessCount := max(0, len(members)-maxFullStatusCount)
	ctx, cancel := context.WithTimeout(d.ctx, statusTimeout+time.Duration(excessCount)*statusTimePerMember)
	defer cancel()
	answers := make([]wire.NodeStatus, len(members))
	slots := make(chan struct{}, maxConcurrentQueryCount)
	for index, member := range members {
		if member.Node == d.config.Node {
			continue
		}
		slots <- struct{}{}
		queries.Go(func() {
			defer func() { <-slots }()
			answer, err := d.statusPool.queryNode(ctx, member.Address)
			if err != nil && excessCount > 0 && (ctx.Err() != nil || os.IsTimeout(err)) {
				return
			}
			if err == nil && answer.Incarnation != member.Incarnation {
				err = errors.New("another incarnation of the node has started")
			}
			if err != nil {
				answer = wire.NodeStatus{Node: member.Node, Incarnation: member.Incarnation, Error: err.Error()}
			}
			answers[index] = answer
		})
	}
	queries.Wait()
	own, err := d.GetNodeStatus()
	summary.Node = d.config.Node
	return mergeStatus(summary.ClusterStatus, own, answers), err
}

// mergeStatus replaces the coordinator's description of each node that answered.
func mergeStatus(status wire.ClusterStatus, own wire.NodeStatus, answers []wire.NodeStatus) wire.ClusterStatus {
	type nodeIncarnation struct {
		node        uint32
		incarnation uint64
	}
	unlisted := make(map[nodeIncarnation]wire.NodeStatus)
	for _, answer := range append(answers, own) {
		unlisted[nodeIncarnation{answer.Node, answer.Incarnation}] = answer
	}
	for index := range status.Nodes {
		node := &status.Nodes[index]
		key := nodeIncarnation{node.Node, node.Incarnation}
		answer, isAsked := unlisted[key]
		delete(unlisted, key)
		switch {
		case !isAsked:
		case node.State == wire.NodeDead:
			node.Error = strings.TrimSuffix(node.Error+"; "+answer.Error, "; ") // The first part is the cause of death.
		case answer.Process == nil:
			node.State, node.Error = wire.NodeSilent, answer.Error
		default:
			answer.IsVoter = node.IsVoter
			*node = answer
		}
	}
	if _, isUnlisted := unlisted[nodeIncarnation{own.Node, own.Incarnation}]; isUnlisted {
		status.Nodes = append(status.Nodes, own)
	}
	slices.SortStableFunc(status.Nodes, func(a, b wire.NodeStatus) int { return cmp.Compare(a.Node, b.Node) })
	if status.Fences == nil {
		status.Fences = []wire.FenceStatus{} // an empty array in JSON
	}
	return status
}
