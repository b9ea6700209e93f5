package membership

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"
	"unicode"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

const (
	// DefaultFailureTimeout is the FailureTimeout of a Config that sets none.
	DefaultFailureTimeout = 6 * time.Second
	// MinFailureTimeout is the lowest Config.FailureTimeout.
	MinFailureTimeout = 100 * time.Millisecond
	// MaxFailureTimeout is the highest Config.FailureTimeout.
	MaxFailureTimeout = time.Hour
	// MaxMemberCount is the largest number of members in a view.
	MaxMemberCount = 4096

	maxLabelLength = 300
)

// Config describes one incarnation of a node. Its functions are called
// synchronously by the Machine and must not block. Each of them may be nil.
type Config struct {
	// ClusterID derives from the present key. The one on the disk has precedence; see identity.go.
	ClusterID string
	Node      uint32
	// IsNodeAutomatic has the coordinator number this worker. Node must be zero.
	IsNodeAutomatic bool
	Name            string
	// Release is the version of the program, for display.
	Release string
	// KeyIDs identifies the node's cluster keys during a rotation, for display.
	KeyIDs string
	// Role, Rack and Site are those of view.Member.
	Role       view.Role
	Rack, Site string
	// Incarnation is not zero and differs at every start. Its order does not matter.
	Incarnation uint64
	// Address is the advertised address. The node must listen on it from before
	// it starts until it exits: a refused connection counts as its exit.
	Address  string
	CapBytes int64
	// Seeds are the addresses of nodes that can name the coordinator. They may include Address.
	Seeds []string
	// FailureTimeout is the silence after which this node is declared dead.
	FailureTimeout time.Duration
	// RestartTimeout is how long, after a restart of the whole cluster, this
	// node as the coordinator waits for the next machine before it runs the fence
	// agents of the missing ones. The default is three times FailureTimeout.
	RestartTimeout time.Duration
	// HasQuorumFile says that the caller carries out Output.QuorumReads and Output.QuorumUpdate.
	HasQuorumFile bool
	// DisablesDemotion keeps this node, as the coordinator, from demoting any member.
	DisablesDemotion bool
	// Fence says how the coordinator fences this node.
	Fence fence.Config
	// AllowedCommands are those that this node runs as the coordinator besides the ones of Fence; see fence.Allowlist.
	AllowedCommands []fence.Device
	// Logger must not block; see package logqueue.
	Logger *slog.Logger

	// GetLoadReport returns the node's latest load report.
	GetLoadReport func() view.LoadReport
	// GetSuspects returns the peers that leave the node's lock traffic unanswered.
	GetSuspects func() []view.MemberID
	// GetStallDuration returns the time for which the event loop has had work
	// and has made no progress. It returns zero for an idle loop.
	GetStallDuration func() time.Duration
	// ListStoppedIncarnations returns the earlier incarnations of this node
	// whose daemon and clients are certainly gone, newest first. They need no other fence.
	// It is called for each join request.
	ListStoppedIncarnations func() []uint64
	// HasRebooted says that those incarnations ran under another boot ID.
	HasRebooted bool
	// Host describes this machine.
	Host store.Host
	// ListReplaceableIncarnations returns the earlier incarnations of this node that have exited, and whose clients this
	// one can all account for. If it is nil, this incarnation gets no time to restart: a refused connection is its death.
	ListReplaceableIncarnations func() []uint64
	// ListSurvivingClients returns the PIDs of the newest running clients of this node's earlier incarnations,
	// from a record outside the data directory. incarnations has the newest one that served any of them,
	// and its successors before the current one.
	ListSurvivingClients func() (pids []int32, incarnations []uint64)
	// IsConnected reports whether the given incarnation of the node at address has an open connection to this one.
	IsConnected func(address string, incarnation uint64) bool
	// IsBlockedLocally reports whether this machine itself stops its packets to address.
	IsBlockedLocally func(address string) bool
	// ExamineHandshakes reports whether this machine drops its answers to the dials of address, or they are lost later.
	ExamineHandshakes func(address string) (isUnsent, isUnanswered bool)
	// IsIdle reports whether the node has applied the end of its lease, and no client holds a lock.
	IsIdle func() bool
	// GetWallTime returns the time that the epoch floor is computed from. The default is time.Now.
	GetWallTime func() time.Time
}

// ApplyDefaults returns c with the default of each unset field.
func (c Config) ApplyDefaults() Config {
	if c.FailureTimeout == 0 {
		c.FailureTimeout = DefaultFailureTimeout
	}
	if c.RestartTimeout == 0 {
		c.RestartTimeout = 3 * c.FailureTimeout
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.GetLoadReport == nil {
		c.GetLoadReport = func() view.LoadReport { return view.LoadReport{} }
	}
	if c.GetSuspects == nil {
		c.GetSuspects = func() []view.MemberID { return nil }
	}
	if c.GetStallDuration == nil {
		c.GetStallDuration = func() time.Duration { return 0 }
	}
	if c.ListStoppedIncarnations == nil {
		c.ListStoppedIncarnations = func() []uint64 { return nil }
	}
	if c.ListSurvivingClients == nil {
		c.ListSurvivingClients = func() ([]int32, []uint64) { return nil, nil }
	}
	if c.IsConnected == nil {
		c.IsConnected = func(string, uint64) bool { return false }
	}
	if c.IsBlockedLocally == nil {
		c.IsBlockedLocally = func(string) bool { return false }
	}
	if c.ExamineHandshakes == nil {
		c.ExamineHandshakes = func(string) (bool, bool) { return false, false }
	}
	if c.IsIdle == nil {
		c.IsIdle = func() bool { return false }
	}
	if c.GetWallTime == nil {
		c.GetWallTime = time.Now
	}
	return c
}

// Validate returns an error that names an invalid field of c.
func (c *Config) Validate() error {
	switch {
	case c.ClusterID == "":
		return errors.New("cluster ID is empty")
	case c.IsNodeAutomatic && c.Role != view.RoleWorker:
		return errors.New("only a worker can get its node number from the cluster")
	case c.Node == 0 && !c.IsNodeAutomatic:
		return errors.New("node number is 0: numbers start at 1")
	case c.Incarnation == 0:
		return errors.New("incarnation is 0")
	case c.Address == "":
		return errors.New("advertised address is empty")
	}
	return errors.Join(checkLabel("address", c.Address), c.newJoinRequest().Validate())
}

func (c *Config) newJoinRequest() *joinRequest {
	return &joinRequest{
		IsNodeAutomatic: c.IsNodeAutomatic, Name: c.Name, Release: c.Release, KeyIDs: c.KeyIDs,
		Rack: c.Rack, Site: c.Site, CapBytes: c.CapBytes, FailureTimeout: c.FailureTimeout, Fence: c.Fence,
	}
}

func checkLabel(field, value string) error {
	if len(value) > maxLabelLength || strings.ContainsFunc(value, unicode.IsControl) {
		return fmt.Errorf("%s %.40q has a control character or more than %d bytes", field, value, maxLabelLength)
	}
	return nil
}

// timing holds the intervals that derive from a failure timeout. The comments
// give their values at the default of 6 s.
type timing struct {
	// lease (5.4 s) is shorter than the failure timeout that the coordinator
	// waits, which covers clock drift and the time that clients need to stop.
	lease time.Duration
	// renewal (1 s) is the interval between a member's renewals.
	renewal time.Duration
	// heartbeat (0.5 s) is the longest interval between quorum checks.
	heartbeat time.Duration
	// election (1.5 s) is the leader's silence after which a voter campaigns,
	// plus a random part of heartbeat.
	election time.Duration
	// quorum (2 s) is the time without a quorum after which a leader steps down.
	quorum time.Duration
	// retry (20 ms) is the first delay of each exponential backoff.
	retry time.Duration
	// maxAbsenceWait (10 s) bounds the time for which an unfenced member counts as a running recovery.
	maxAbsenceWait time.Duration
	// massDemotionDelay (4.5 s), from a member's last renewal, outlasts a stall of half the failure timeout.
	massDemotionDelay time.Duration

	// serviceLease (0.75 s) has the same ratio to serviceExpiry (0.83 s), which the coordinator waits, as lease has.
	serviceLease, serviceExpiry time.Duration
	// ping (0.1 s) and observerPing (0.4 s) are the timeouts of the coordinator's ping and of those that follow it.
	ping, observerPing time.Duration
	// maxLoopDelay (0.2 s) is the stall of its event loop from which a member counts as silent.
	maxLoopDelay time.Duration
	// viewGap (0.2 s) is the least time between a view and a demotion.
	viewGap time.Duration
}

func newTiming(failureTimeout time.Duration) timing {
	return timing{
		lease:     failureTimeout / 10 * 9,
		renewal:   failureTimeout / 6,
		heartbeat: failureTimeout / 12,
		election:  failureTimeout / 4,
		quorum:    failureTimeout / 3,
		retry:     min(20*time.Millisecond, failureTimeout/50),

		maxAbsenceWait:    failureTimeout * 5 / 3,
		massDemotionDelay: failureTimeout / 4 * 3,
		serviceLease:      failureTimeout / 8,
		serviceExpiry:     failureTimeout / 8 * 10 / 9,
		ping:              failureTimeout / 60,
		observerPing:      failureTimeout / 15,
		maxLoopDelay:      failureTimeout / 30,
		viewGap:           failureTimeout / 30,
	}
}

// GetLeaseDuration returns the time from the sending of a renewal to the end of its lease.
func GetLeaseDuration(failureTimeout time.Duration) time.Duration {
	return newTiming(failureTimeout).lease
}

// backoff is a delay that grows with each use.
type backoff struct{ delay time.Duration }

func (b *backoff) takeDelay(first, limit time.Duration) time.Duration {
	b.delay = min(max(first, b.delay*3/2), limit)
	return b.delay
}
