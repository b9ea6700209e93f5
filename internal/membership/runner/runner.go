// Package runner drives a membership.Machine with connections, a disk, timers and fence agents.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// statusTimeout is how long GetStatus waits for the coordinator of a small cluster.
	statusTimeout = time.Second
	// idleTimeoutFactor failure timeouts pass between two searches for idle connections.
	idleTimeoutFactor = 3
)

// ErrClosed is returned by the methods of a closed Runner.
var ErrClosed = errors.New("membership has stopped")

// Options connects a Machine to its node.
type Options struct {
	membership.Config
	// DataDirectory holds the file FileName. It is not used if Storage is set.
	DataDirectory string
	Storage       store.Storage
	// QuorumFile is the path of the voters' record on the shared storage, or empty.
	QuorumFile string
	// ClusterKey protects the fence credentials in that file. OtherKeys may have protected them before.
	ClusterKey []byte
	OtherKeys  [][]byte
	// Now is a monotonic clock that counts suspend time. The default is boottime.Now.
	Now func() time.Duration
	// Transport must pass the connections of transport.ChannelMembership to HandleConnection.
	Transport *transport.Transport

	// The callbacks publish the fields of Output. They are called under the
	// runner's mutex, so they must not block or call the Runner. Each may be nil.
	OnView  func(*view.View)
	OnEvent func(wire.MembershipEvent)
	// OnPastEvents follows the first OnView, with the recorded changes up to that view.
	OnPastEvents        func([]wire.MembershipEvent)
	OnLease             func(deadline time.Duration)
	OnServiceLease      func(deadline time.Duration)
	OnClusterLoad       func(view.ClusterLoad)
	OnPolicyPaused      func(bool)
	OnSuccessionRefused func()
	OnDead              func(error)
}

// Runner runs a Machine. The goroutine that
// has an input runs the machine, and nothing that can block holds the mutex.
type Runner struct {
	config      Options
	messenger   *transport.Messenger
	quorumFile  *quorumfile.File
	clusterSize atomic.Int64
	node        atomic.Uint32
	// stopped ends with Close. tasks counts the disk writes.
	stopped context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	fences  *fence.Executor
	// ended is closed once the incarnation has left, or death is set.
	ended chan struct{}
	death error
	// loadError describes the damaged file that the node started without, or is nil.
	loadError error

	mutex     sync.Mutex
	machine   *membership.Machine
	isClosed  bool
	timer     *time.Timer
	deadline  time.Duration
	responses map[uint64]chan membership.Response
}

// Start opens the node's storage and begins to join the cluster.
func Start(config Options) (*Runner, error) {
	config.Config = config.ApplyDefaults()
	if config.Now == nil {
		config.Now = boottime.Now
	}
	if config.Transport == nil {
		return nil, errors.New("the runner's Transport is nil")
	}
	if config.Storage == nil {
		storage, err := store.OpenFile(config.DataDirectory)
		if err != nil {
			return nil, err
		}
		storage.SetClusterKey(config.ClusterKey, config.OtherKeys...)
		config.Storage = storage
	}
	r := &Runner{
		config: config, ended: make(chan struct{}),
		responses: map[uint64]chan membership.Response{},
	}
	stored, err := config.Storage.Load()
	if errors.Is(err, store.ErrDamaged) { // An empty disk counts for no quorum, so this is safe.
		r.config.Logger.Error("starting without the stored state; the node catches up from the voters", "error", err)
		r.loadError, err = err, nil
	}
	isFirstUse := stored != nil && stored.Log != nil && stored.QuorumMarks.Written.Incarnation == 0
	r.config.HasQuorumFile = config.QuorumFile != ""
	r.quorumFile = quorumfile.New(config.QuorumFile, config.FailureTimeout, isFirstUse)
	r.config.Host = store.IdentifyHost("/sys")
	r.config.IsBlockedLocally = r.config.Transport.IsBlockedLocally
	r.config.ExamineHandshakes = r.config.Transport.ExamineHandshakes
	r.config.IsConnected = func(address string, incarnation uint64) bool {
		return r.messenger.IsConnected(address, incarnation)
	}
	if err == nil {
		r.machine, err = membership.NewMachine(r.config.Config, stored, rand.Uint64(), config.Now())
	}
	if err != nil {
		return nil, errors.Join(err, config.Storage.Close())
	}
	r.stopped, r.stop = context.WithCancel(context.Background())
	r.fences = fence.NewExecutor(r.newFenceContext(), func(job fence.Job, err error) {
		r.step(func(m *membership.Machine) { m.FinishJob(job, err) })
	})
	r.messenger = r.newMessenger()
	r.timer = time.AfterFunc(time.Hour, func() { r.step(func(*membership.Machine) { r.deadline = 0 }) })
	r.step(func(*membership.Machine) {})
	return r, nil
}

// newFenceContext keeps a stalled daemon's programs from running once the others can have removed it and readmitted
// their target. After the stall, the machine cancels the jobs of a lost term before another program starts.
func (r *Runner) newFenceContext() context.Context {
	ctx := fence.WithStallTimeout(r.stopped, r.config.FailureTimeout*3/4)
	return fence.WithBeforeStart(ctx, func() { r.step(func(*membership.Machine) {}) })
}

// GetNode returns the result of Machine.GetNode. It takes no mutex.
func (r *Runner) GetNode() uint32 { return r.node.Load() }

// HandleConnection is the transport.Handler of transport.ChannelMembership.
func (r *Runner) HandleConnection(ctx context.Context, conn *transport.Conn) {
	r.messenger.HandleConnection(ctx, conn)
}

func (r *Runner) newMessenger() *transport.Messenger {
	return transport.NewMessenger(transport.MessengerOptions{
		Transport: r.config.Transport, Address: r.config.Address, GetTimeouts: r.getTimeouts,
		IdentifyPeer: func(data []byte) uint64 {
			if message, err := membership.DecodeMessage(data); err == nil {
				return message.Incarnation
			}
			return 0
		},
		HandleMessages:   r.handleMessages,
		HandleDisconnect: func(address string) { r.step(func(m *membership.Machine) { m.HandleDisconnect(address) }) },
		HandleRefusal: func(address string, dialDuration time.Duration) {
			dialTime := r.config.Now() - dialDuration
			r.step(func(m *membership.Machine) { m.HandleRefusal(address, dialTime) })
		},
	})
}

func (r *Runner) handleMessages(encoded [][]byte, inputDelay time.Duration) (err error) {
	messages := make([]*membership.Message, len(encoded))
	for index, data := range encoded {
		if messages[index], err = membership.DecodeMessage(data); err != nil {
			return err
		}
	}
	r.step(func(m *membership.Machine) { m.ReceiveBacklog(messages, inputDelay) })
	return nil
}

// getTimeouts returns longer timeouts in a large cluster, where an abandoned
// handshake has cost a busy peer as much as a finished one.
func (r *Runner) getTimeouts() transport.MessengerTimeouts {
	timeout, clusterSize := r.config.FailureTimeout/2, int(r.clusterSize.Load())
	scaled := membership.ScaleBoundedInterval(timeout, clusterSize)
	timeouts := transport.MessengerTimeouts{
		Dial: timeout, MinAnswer: timeout + scaled, MaxAnswer: timeout + 5*scaled,
		Idle: idleTimeoutFactor * r.config.FailureTimeout,
	}
	if scaled > 0 {
		timeouts.Dial, timeouts.MaxRedial, timeouts.Overload = 4*timeout, timeout+scaled, 4*timeout
	}
	return timeouts
}

// Close stops the runner without leaving the cluster. It kills running fence programs.
func (r *Runner) Close() error {
	r.mutex.Lock()
	wasClosed := r.isClosed
	r.isClosed = true
	r.timer.Stop()
	r.mutex.Unlock()
	if wasClosed {
		return nil
	}
	r.stop()
	r.messenger.Close()
	r.tasks.Wait()
	r.fences.Wait()
	return r.config.Storage.Close()
}

// ReportRefused passes on the hint that node refused a connection.
func (r *Runner) ReportRefused(node uint32) {
	r.step(func(m *membership.Machine) { m.ReportRefused(node) })
}

// ReportSuspects tells the coordinator that the result of Options.GetSuspects has changed.
func (r *Runner) ReportSuspects() { r.step((*membership.Machine).ReportSuspects) }

// ReportActivity keeps the service lease without a gap for the next failure timeout.
func (r *Runner) ReportActivity() { r.step((*membership.Machine).ReportActivity) }

// ReleasePredecessor asks for a view without this member's predecessor, until that is committed.
func (r *Runner) ReleasePredecessor() { r.step((*membership.Machine).ReleasePredecessor) }

// Drain asks for a view in which this member is draining.
func (r *Runner) Drain() { r.step((*membership.Machine).Drain) }

// ForceDrain is Drain, even if the other members lack the memory for this one's groups.
func (r *Runner) ForceDrain() { r.step((*membership.Machine).ForceDrain) }

// CancelDrain asks for a view in which this member is not draining. It has no effect after Leave.
func (r *Runner) CancelDrain() { r.step((*membership.Machine).CancelDrain) }

// SetCapBytes asks for a view in which this member has the memory cap capBytes.
func (r *Runner) SetCapBytes(capBytes int64) {
	r.step(func(m *membership.Machine) { m.SetCapBytes(capBytes) })
}

// ListFenceMembers returns the live members if this node is the coordinator, which would
// run their fence agents, and whether a dead member is still to be fenced.
func (r *Runner) ListFenceMembers() (members []fence.Member, isFencePending bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.ListFenceMembers()
}

// Stop is Drain for a node that will start again: if it is a voter, it stays one.
func (r *Runner) Stop() { r.step((*membership.Machine).Stop) }

// CanFinishLeaving reports whether a further wait for Leave is useful: a coordinator
// still answers this member, or draining members still need this node's vote.
func (r *Runner) CanFinishLeaving() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.machine.SetTime(r.config.Now())
	return r.machine.CanFinishLeaving()
}

// Leave ends the lease and returns once this member has been removed without a
// fence. The node must hold no lock. The lease stays ended if ctx ends first.
func (r *Runner) Leave(ctx context.Context) error {
	r.step((*membership.Machine).Leave)
	select {
	case <-r.ended:
		return r.death
	case <-r.stopped.Done():
		return ErrClosed
	case <-ctx.Done():
		return fmt.Errorf("the coordinator has not removed this member: %w", ctx.Err())
	}
}

// FenceNode has the member with the given node number declared dead for cause, which starts its fence.
// It returns that member's incarnation once the death is committed. If the member is this one,
// Options.OnDead reports the death, and FenceNode may wait until ctx ends.
func (r *Runner) FenceNode(ctx context.Context, node uint32, cause string) (incarnation uint64, err error) {
	response, err := r.submit(ctx, membership.Request{Kind: membership.RequestFence, Node: node, Cause: cause})
	return response.Incarnation, err
}

// AcknowledgeFence confirms, on an operator's word, that the dead member with
// the given node number is fenced. It returns once that is committed.
func (r *Runner) AcknowledgeFence(ctx context.Context, node uint32) error {
	isOnlyVoter := node != r.GetNode() && slices.Equal(r.GetLocalStatus().Voters, []uint32{node})
	if isOnlyVoter { // No election can follow, so a longer wait would not help.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.config.FailureTimeout/2)
		defer cancel()
	}
	_, err := r.submit(ctx, membership.Request{Kind: membership.RequestFenceAck, Node: node})
	if isOnlyVoter && errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("node %d is the only voter, so no other node can record its fence or take over: "+
			"start it again"+membership.RecoveryHint, node)
	}
	return err
}

// RemoveVoter takes the vote from the stopped voter with the given node number, and returns once that is committed.
func (r *Runner) RemoveVoter(ctx context.Context, node uint32) error {
	_, err := r.submit(ctx, membership.Request{Kind: membership.RequestRemoveVoter, Node: node})
	return err
}

// SetPolicyPaused sets the cluster-wide flag, and returns once it is committed.
func (r *Runner) SetPolicyPaused(ctx context.Context, isPaused bool) error {
	request := membership.Request{Kind: membership.RequestResumePolicy}
	if isPaused {
		request.Kind = membership.RequestPausePolicy
	}
	_, err := r.submit(ctx, request)
	return err
}

// GetStatus returns the coordinator's status, or the local one if no coordinator answers in time.
func (r *Runner) GetStatus(ctx context.Context) membership.Status {
	local := r.GetLocalStatus()
	if local.CoordinatorNode == 0 || local.CoordinatorNode == local.Node {
		return local
	}
	timeout := statusTimeout + membership.ScaleBoundedInterval(2*statusTimeout, len(local.Nodes))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := r.submit(ctx, membership.Request{Kind: membership.RequestStatus})
	if err != nil || response.Status == nil {
		return r.GetLocalStatus()
	}
	status := *response.Status
	r.step(func(m *membership.Machine) { m.DescribeLocalNode(&status) })
	return status
}

// GetLocalStatus returns what this node knows without asking another.
func (r *Runner) GetLocalStatus() membership.Status {
	return r.readStatus((*membership.Machine).GetStatus)
}

// GetOwnStatus is GetLocalStatus without the members.
func (r *Runner) GetOwnStatus() membership.Status {
	return r.readStatus((*membership.Machine).GetOwnStatus)
}

func (r *Runner) readStatus(getStatus func(*membership.Machine) membership.Status) membership.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.machine.SetTime(r.config.Now())
	status := getStatus(r.machine)
	if err := r.messenger.GetDialError(); status.WaitReason != "" && status.CoordinatorNode == 0 && err != nil {
		status.WaitReason += "; " + err.Error()
	}
	if r.loadError != nil && status.WaitReason != "" && !r.machine.HasJoined() {
		status.WaitReason = r.loadError.Error() + "; " + status.WaitReason
	}
	return status
}

func (r *Runner) submit(ctx context.Context, request membership.Request) (membership.Response, error) {
	var id uint64
	responses := make(chan membership.Response, 1)
	r.step(func(m *membership.Machine) {
		id = m.Submit(request)
		r.responses[id] = responses
	})
	defer r.step(func(m *membership.Machine) {
		m.CancelRequest(id)
		delete(r.responses, id)
	})
	select {
	case response := <-responses:
		if response.Error != "" {
			return response, errors.New(response.Error)
		}
		return response, nil
	case <-r.stopped.Done():
		return membership.Response{}, ErrClosed
	case <-ctx.Done():
		reason := cmp.Or(r.GetLocalStatus().WaitReason, "the coordinator has not answered")
		return membership.Response{}, fmt.Errorf("%s: %w", reason, ctx.Err())
	}
}

// step gives the machine one input and carries out its output.
func (r *Runner) step(input func(*membership.Machine)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return
	}
	now := r.config.Now()
	r.machine.SetTime(now)
	input(r.machine)
	output := r.machine.Run()

	r.node.Store(r.machine.GetNode())
	r.clusterSize.Store(int64(r.machine.EstimateClusterSize()))
	for _, message := range output.Messages {
		if message.RequiresDial {
			r.messenger.SendByDial(message.To.Address, message)
		} else {
			r.messenger.SendToPeer(message.To.Address, message.ToIncarnation, message)
		}
	}
	if stored := output.Write; stored != nil {
		r.tasks.Go(func() {
			err := r.config.Storage.Save(stored)
			r.step(func(m *membership.Machine) { m.FinishWrite(err) })
		})
	}
	r.accessQuorumFile(&output)
	if len(output.StartedJobs) > 0 {
		r.fences.Submit(output.StartedJobs)
	}
	for _, incarnation := range output.CanceledJobs {
		r.fences.Cancel(incarnation)
	}
	r.publish(&output)
	if output.Deadline != r.deadline {
		r.deadline = output.Deadline
		r.timer.Reset(output.Deadline - now)
	}
}

func (r *Runner) accessQuorumFile(output *membership.Output) {
	if nodes := output.QuorumReads; len(nodes) > 0 {
		r.tasks.Go(func() {
			records, err := r.quorumFile.ReadRecords(r.stopped, nodes)
			r.step(func(m *membership.Machine) { m.FinishQuorumRead(records, err) })
		})
	}
	if update := output.QuorumUpdate; update != nil {
		r.tasks.Go(func() {
			err := r.quorumFile.WriteRecord(r.stopped, *update)
			r.step(func(m *membership.Machine) { m.FinishQuorumUpdate(err) })
		})
	}
}

func (r *Runner) publish(output *membership.Output) {
	if output.View != nil && r.config.OnView != nil {
		r.config.OnView(output.View)
	}
	if output.View != nil && r.config.OnPastEvents != nil {
		r.config.OnPastEvents(r.machine.ListPastEvents())
		r.config.OnPastEvents = nil
		output.Events = nil // They are among those.
	}
	for index := range output.Events {
		notify(r.config.OnEvent, &output.Events[index])
	}
	notify(r.config.OnLease, output.Lease)
	notify(r.config.OnServiceLease, output.ServiceLease)
	notify(r.config.OnClusterLoad, output.Load)
	notify(r.config.OnPolicyPaused, output.PolicyPaused)
	for _, response := range output.Responses {
		r.responses[response.ID] <- response
	}
	if output.IsSuccessionRefused && r.config.OnSuccessionRefused != nil {
		r.config.OnSuccessionRefused()
	}
	if output.HasLeft || output.Death != nil {
		r.death = output.Death
		close(r.ended)
	}
	if output.Death != nil {
		notify(r.config.OnDead, &output.Death)
	}
}

func notify[T any](callback func(T), value *T) {
	if callback != nil && value != nil {
		callback(*value)
	}
}
