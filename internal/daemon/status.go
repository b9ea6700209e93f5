package daemon

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
	// maxQueriedCount bounds the members that one status asks. The coordinator's reports stand for the rest.
	maxQueriedCount = 128
	// maxConcurrentQueryCount bounds the memory of one status query's handshakes.
	maxConcurrentQueryCount = 48
)

// GetNodeStatus describes this node. It asks no other node.
func (d *Daemon) GetNodeStatus() (wire.NodeStatus, error) {
	local := d.runner.GetOwnStatus()
	status := wire.NodeStatus{
		Node: d.getNode(), Name: d.config.Name, Address: d.config.Address, Incarnation: d.incarnation,
		Role: d.config.Role.String(), Rack: d.config.Rack, Site: d.config.Site, Version: d.version, KeyIDs: d.keyIDs,
		IsVoter: local.IsVoter, CapBytes: d.capBytes.Load(), Error: local.WaitReason,
		Process: readProcessStatus(d.startTime),
	}
	err := d.runInline(func() {
		status.State = d.getState()
		if failure := cmp.Or(d.fencing.refusal, d.drain.failure); failure != nil {
			status.Error = failure.Error()
		}
		status.Process.DrainWaits, status.Process.Mounts = d.drain.describeWaits(), d.listMounts()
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

// statusCollector describes the cluster. Daemon.mutex guards it.
type statusCollector struct {
	daemon *Daemon
	// calls wait for the next collection.
	calls        []adminCall
	isCollecting bool
}

// requestClusterStatus answers call from a collection that starts after it. One
// collection runs at a time and serves all calls that waited for it.
func (c *statusCollector) requestClusterStatus(call adminCall) {
	c.calls = append(c.calls, call)
	c.startCollection()
}

func (c *statusCollector) startCollection() {
	d := c.daemon
	if c.isCollecting || len(c.calls) == 0 {
		return
	}
	calls := c.calls
	c.calls, c.isCollecting = nil, true
	var members []view.Member
	if d.view != nil {
		members = d.listNodes()
	}
	var restrictedPayload []byte
	needsRestricted := slices.ContainsFunc(calls, func(call adminCall) bool { return !call.client.isOperator })
	d.computeAnswer(func(context.Context) (any, error) {
		status, err := c.collectClusterStatus(members)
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
		c.isCollecting = false
		c.startCollection()
	})
}

// collectClusterStatus asks the coordinator and the members at the same time, unless its answer must select among them.
func (c *statusCollector) collectClusterStatus(members []view.Member) (wire.ClusterStatus, error) {
	d := c.daemon
	var queries sync.WaitGroup
	var summary membership.Status
	queries.Go(func() { summary = d.runner.GetStatus(d.ctx) })
	answers, members := separateSilentWorkers(members)
	isPartial := len(members) > maxQueriedCount
	if isPartial {
		queries.Wait()
		members = selectQueriedMembers(members, summary.Nodes)
	}

	ctx, cancel := context.WithTimeout(d.ctx, statusTimeout)
	defer cancel()
	queried := make([]wire.NodeStatus, len(members))
	forEachConcurrently(len(members), func(index int) {
		member := &members[index]
		if member.Node == d.getNode() {
			return
		}
		answer, err := d.statusPool.queryNode(ctx, member.Address)
		if err != nil && isPartial && (ctx.Err() != nil || os.IsTimeout(err)) {
			return
		}
		if err == nil && answer.Incarnation != member.Incarnation {
			err = errors.New("another incarnation of the node has started")
		}
		if err != nil {
			answer = wire.NodeStatus{Node: member.Node, Incarnation: member.Incarnation, Error: err.Error()}
		}
		queried[index] = answer
	})
	queries.Wait()
	own, err := d.GetNodeStatus()
	summary.Node = d.getNode()
	return mergeStatus(summary.ClusterStatus, own, append(answers, queried...)), err
}

// forEachConcurrently calls query with each index below count, at most maxConcurrentQueryCount at a time.
func forEachConcurrently(count int, query func(index int)) {
	var queries sync.WaitGroup
	slots := make(chan struct{}, maxConcurrentQueryCount)
	for index := range count {
		slots <- struct{}{}
		queries.Go(func() {
			defer func() { <-slots }()
			query(index)
		})
	}
	queries.Wait()
}

// errWorkerSilent stands for the answer of a demoted worker. Workers fall silent by the thousand, so they are not asked.
var errWorkerSilent = errors.New("it has stopped answering the coordinator")

func isSilentWorker(member view.Member) bool { return member.IsWorker() && member.IsDemoted() }

func separateSilentWorkers(members []view.Member) (answers []wire.NodeStatus, others []view.Member) {
	for _, member := range members {
		if isSilentWorker(member) {
			answers = append(answers, wire.NodeStatus{Node: member.Node, Incarnation: member.Incarnation, Error: errWorkerSilent.Error()})
		} else {
			others = append(others, member)
		}
	}
	return answers, others
}

// selectQueriedMembers returns the maxQueriedCount members whose own figures matter most, by the coordinator's reports:
// those that drain or recover, and then the busiest masters, which have the hottest groups. It reorders members.
func selectQueriedMembers(members []view.Member, reports []wire.NodeStatus) []view.Member {
	priorities := make(map[uint32]int64, len(reports))
	for index := range reports {
		switch report := &reports[index]; {
		case report.State == wire.NodeDead || report.State == wire.NodeSuspended:
			priorities[report.Node] = -1
		case report.State == wire.NodeDraining || report.Load.RecoveringCount > 0:
			priorities[report.Node] = math.MaxInt64
		default:
			priorities[report.Node] = report.Load.MasterRate
		}
	}
	slices.SortStableFunc(members, func(first, second view.Member) int {
		return cmp.Compare(priorities[second.Node], priorities[first.Node])
	})
	return members[:maxQueriedCount]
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
			if node.State == wire.NodeActive { // Only the coordinator knows why it defers a drain, or could not fence the node.
				answer.Error = cmp.Or(answer.Error, node.Error)
			}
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
