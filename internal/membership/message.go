package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/detector"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// Message is one datagram of the protocol. It may be lost, delayed, reordered
// or duplicated. It is immutable once a Machine has returned it. Exactly one
// of its bodies is set; a receiver ignores a body that it does not know.
type Message struct {
	// ClusterID is empty if the sender has not met a cluster yet.
	ClusterID string `json:"cluster_id,omitempty"`
	// Generation rises when Recover replaces the voters' state. Nodes of
	// different generations do not cooperate.
	Generation    uint32          `json:"generation"`
	RecoveredNode uint32          `json:"recovered_node,omitempty"`
	EpochOffset   uint32          `json:"epoch_offset,omitempty"`
	From          replicated.Peer `json:"from"`
	Incarnation   uint64          `json:"incarnation"`
	Role          view.Role       `json:"role,omitempty"`
	// RestoredEpoch is the sender's store.State.RestoredEpoch.
	RestoredEpoch uint32 `json:"restored_epoch,omitempty"`
	// To.Address routes the message. A nonzero To.Node or ToIncarnation must match the receiver.
	To            replicated.Peer `json:"to"`
	ToIncarnation uint64          `json:"to_incarnation,omitempty"`
	// RequiresDial restricts the message to a connection that its sender has dialed.
	RequiresDial bool `json:"-"`
	// NeedsAddressCheck asks the receiver for an AddressCheck, besides any other answer.
	NeedsAddressCheck bool `json:"needs_address_check,omitempty"`

	Raft      *raftMessage `json:"raft,omitempty"`
	LogQuery  *logQuery    `json:"log_query,omitempty"`
	LogReport *logReport   `json:"log_report,omitempty"`

	AddressCheck  *struct{}      `json:"address_check,omitempty"`
	VoterConflict *voterConflict `json:"voter_conflict,omitempty"`

	WitnessQuery  *witnessQuery  `json:"witness_query,omitempty"`
	WitnessReport *witnessReport `json:"witness_report,omitempty"`

	ProbeRequest *probeRequest `json:"probe_request,omitempty"`
	ProbeReport  *probeReport  `json:"probe_report,omitempty"`
	Probe        *probe        `json:"probe,omitempty"`
	ProbeAnswer  *probe        `json:"probe_answer,omitempty"`

	Suspects    []view.MemberID `json:"suspects,omitempty"`
	PingRequest *pingRequest    `json:"ping_request,omitempty"`
	PingReport  *pingReport     `json:"ping_report,omitempty"`
	Ping        *probe          `json:"ping,omitempty"`
	PingAnswer  *probe          `json:"ping_answer,omitempty"`

	Join      *joinRequest `json:"join,omitempty"`
	JoinReply *joinReply   `json:"join_reply,omitempty"`
	Renewal   *renewal     `json:"renewal,omitempty"`
	Update    *update      `json:"update,omitempty"`
	// Arrival tells the node that has named the coordinator that the joiner has reached it.
	Arrival  *struct{} `json:"arrival,omitempty"`
	Redirect *redirect `json:"redirect,omitempty"`
	Request  *Request  `json:"request,omitempty"`
	Response *Response `json:"response,omitempty"`
}

func (m *Message) isBetweenVoters() bool {
	return m.Raft != nil || m.LogQuery != nil || m.LogReport != nil
}

// IsUrgent reports whether m is between voters. An election must not wait for handshakes or for members' messages.
func (m *Message) IsUrgent() bool { return m.isBetweenVoters() }

// Replaces reports whether m makes queued, an earlier *Message with the same receiver, useless.
func (m *Message) Replaces(queued any) bool {
	earlier, _ := queued.(*Message)
	isAnnouncement := earlier.Update != nil && earlier.Update.State == nil && len(earlier.Update.Changes) == 0 &&
		earlier.Update.Grant == nil
	return m.Join != nil && earlier.Join != nil || m.Renewal != nil && earlier.Renewal != nil ||
		m.Update != nil && isAnnouncement ||
		m.AddressCheck != nil && earlier.AddressCheck != nil && m.ToIncarnation == earlier.ToIncarnation ||
		m.Probe != nil && earlier.Probe != nil && m.ToIncarnation == earlier.ToIncarnation ||
		m.ProbeRequest != nil && earlier.ProbeRequest != nil ||
		m.ProbeReport != nil && earlier.ProbeReport != nil
}

// raftMessage carries an encoded raftpb.Message.
type raftMessage struct {
	Data []byte `json:"data"`
	// Appointee is the voter.Incarnation of the addressed voter, if the sender knows it.
	Appointee uint64 `json:"appointee,omitempty"`
	// Claims is nil only in the messages of a release without claims.
	Claims []store.VoterClaim `json:"claims"`
}

// logQuery is sent by a restarted voter. The receiver raises its term to at
// least MinTerm and answers with what is on its disk afterwards.
type logQuery struct {
	VoterID uint64             `json:"voter_id"`
	MinTerm uint64             `json:"min_term"`
	Voters  []replicated.Voter `json:"voters"`
	// DiskID is that of the claim which the receiver stores with MinTerm.
	DiskID uint64 `json:"disk_id,omitempty"`
}

type logReport struct {
	// Log is nil if the disk holds none.
	Log *store.Log `json:"log"`
	// IsCurrent says that the sender's disk cannot be an old one.
	IsCurrent bool `json:"current,omitempty"`
	// IsCopy says that it is known not to be the one that the sender last wrote.
	IsCopy bool `json:"copy,omitempty"`
	// HasSteadyLease is the result of the sender's hasSteadyLease.
	HasSteadyLease bool `json:"steady_lease,omitempty"`
	// EpochFloor is that of the sender's wall clock.
	EpochFloor uint32 `json:"epoch_floor,omitempty"`
	// SavedEpoch includes the epochs that the sender has skipped.
	SavedEpoch uint32 `json:"saved_epoch,omitempty"`
	// Claims is nil only in the messages of a release without claims.
	Claims []store.VoterClaim `json:"claims"`
}

// probeRequest is sent by the coordinator, and answered with a probeReport.
type probeRequest struct {
	Term uint64 `json:"term"`
	detector.Request
}

type probeReport struct {
	Results []detector.Result `json:"results,omitempty"`
	// Snapshot is that of an earlier term, which the sender has had for SnapshotAge.
	Snapshot    detector.Snapshot `json:"snapshot,omitzero"`
	SnapshotAge time.Duration     `json:"snapshot_age,omitempty"`
}

// probe is sent to the member with ID, which returns it.
type probe struct {
	ID view.MemberID `json:"id"`
}

type joinRequest struct {
	Name           string        `json:"name"`
	Release        string        `json:"release,omitempty"`
	KeyIDs         string        `json:"key_ids,omitempty"`
	Rack           string        `json:"rack,omitempty"`
	Site           string        `json:"site,omitempty"`
	CapBytes       int64         `json:"cap_bytes"`
	FailureTimeout time.Duration `json:"failure_timeout"`
	Fence          fence.Config  `json:"fence"`
	// IsNodeAutomatic says that the sender's number is zero, or may be replaced.
	IsNodeAutomatic bool `json:"automatic_node,omitempty"`
	// SavedEpoch is the highest epoch on the node's disk.
	SavedEpoch uint32 `json:"saved_epoch"`
	// Stopped is the result of Config.ListStoppedIncarnations.
	Stopped []uint64 `json:"stopped,omitempty"`
	// IsAddressVerified says that a dial of the sender's address has reached it.
	IsAddressVerified bool `json:"address_verified,omitempty"`
	// HasRebooted says that the node's last member ran under another boot ID.
	HasRebooted bool `json:"rebooted,omitempty"`
	// Host identifies the sender's boot and hardware.
	Host replicated.HostID `json:"host,omitzero"`
	// IsVirtual says that a clone of the sender's machine can have its hardware IDs.
	IsVirtual bool `json:"virtual,omitempty"`
	// IsReplaceable says that Config.ListReplaceableIncarnations is set, and Replaceable is its result.
	IsReplaceable bool     `json:"is_replaceable,omitempty"`
	Replaceable   []uint64 `json:"replaceable,omitempty"`
	// HasSurvivingClients says that clients of an earlier incarnation are known to run.
	HasSurvivingClients bool `json:"surviving_clients,omitempty"`
	// Predecessor echoes joinReply.Predecessor. It proves that the sender is
	// the later incarnation, and that the request is not a delayed one.
	Predecessor uint64 `json:"predecessor,omitempty"`
	// RemovalEpoch echoes joinReply.RemovalEpoch. It proves that the fence has not stopped the sender.
	RemovalEpoch uint32 `json:"removal_epoch,omitempty"`
	// Lookups lists the nodes whose current addresses the sender asks for.
	Lookups []uint32 `json:"lookups,omitempty"`
}

// joinReply says that the coordinator has the request and cannot admit the node yet.
type joinReply struct {
	Term        uint64 `json:"term"`
	Predecessor uint64 `json:"predecessor,omitempty"`
	// Node, unless it is zero, is the number with which the receiver is to ask again. Only Term is set beside it.
	Node uint32 `json:"node,omitempty"`
	// RemovalEpoch is that of the view that removed the node's last incarnation after a fence, or zero.
	RemovalEpoch        uint32 `json:"removal_epoch,omitempty"`
	Reason              string `json:"reason"`
	IsSuccessionRefused bool   `json:"succession_refused,omitempty"`
	// IsDuplicate says that Predecessor has run beside the receiver, whose data directory is therefore a copy.
	IsDuplicate bool `json:"duplicate,omitempty"`
}

type renewal struct {
	ID view.MemberID `json:"id"`
	// SendTime is a reading of the member's clock, from which the lease runs.
	SendTime  time.Duration `json:"send_time"`
	LeaseLeft time.Duration `json:"lease_left"`
	// Term is the highest coordinator term that the member has heard of.
	Term     uint64          `json:"term"`
	Version  uint64          `json:"version"`
	Report   view.LoadReport `json:"report"`
	CapBytes int64           `json:"cap_bytes"`

	IsDraining          bool `json:"draining,omitempty"`
	IsLeaving           bool `json:"leaving,omitempty"`
	KeepsVote           bool `json:"keeps_vote,omitempty"`
	IsIdle              bool `json:"idle,omitempty"` // in the state with Version
	HasLostVote         bool `json:"lost_vote,omitempty"`
	IsStalled           bool `json:"stalled,omitempty"` // the event loop is behind
	IsStarved           bool `json:"starved,omitempty"` // the result of starvationMeter.isStarved
	HasDiskFault        bool `json:"disk_fault,omitempty"`
	ReleasesPredecessor bool `json:"releases_predecessor,omitempty"`
	// IsDrainForced says that the drain must not wait for memory on the other members.
	IsDrainForced bool `json:"drain_forced,omitempty"`
	// PauseDuration is detector.Renewal.PauseDuration.
	PauseDuration time.Duration `json:"pause_duration,omitempty"`
	// Lag is detector.Renewal.Lag.
	Lag time.Duration `json:"lag,omitempty"`
	// HasUnsavedState says that a working disk is still storing Version.
	HasUnsavedState bool `json:"unsaved,omitempty"`
	// OffersVote says that a drained voter waits only for the loss of its vote.
	OffersVote bool `json:"offers_vote,omitempty"`
	// HasFalseFence says that the member's devices would confirm a fence while it runs.
	HasFalseFence bool `json:"false_fence,omitempty"`
	// IsEstablished says that the member has run for a heartbeat interval since it joined.
	IsEstablished bool `json:"established,omitempty"`
	// FencingNodes lists the nodes against which the member still runs a program, in ascending order.
	FencingNodes []uint32 `json:"fencing_nodes,omitempty"`
	// FencedIncarnations lists the dead members whose agents have succeeded on the sender.
	FencedIncarnations []uint64 `json:"fenced_incarnations,omitempty"`

	Service  serviceRequest  `json:"service,omitzero"`
	Suspects []view.MemberID `json:"suspects,omitempty"`
}

// update is sent by the coordinator. An empty one announces it or probes a member.
type update struct {
	Term    uint64               `json:"term"`
	State   *replicated.State    `json:"state,omitempty"`
	Changes []*replicated.Change `json:"changes,omitempty"`
	Grant   *grant               `json:"grant,omitempty"`
	// DeathCause, unless it is empty, says that the receiver's death is committed. Only Term is set beside it.
	DeathCause string `json:"death_cause,omitempty"`
	// shared, if set, has the same State and Changes.
	shared *sharedDelta
}

type grant struct {
	SendTime time.Duration    `json:"send_time"`
	Load     view.ClusterLoad `json:"load"`
	Service  *serviceGrant    `json:"service,omitempty"`
}

// redirect names the coordinator, if the sender knows one, and answers joinRequest.Lookups.
type redirect struct {
	Term        uint64            `json:"term"`
	Coordinator replicated.Peer   `json:"coordinator"`
	Peers       []replicated.Peer `json:"peers,omitempty"`
	// IsQueued says that the sender knows a coordinator and will name it in the joiner's turn.
	IsQueued bool `json:"queued,omitempty"`
}

// RequestKind selects the operation of a Request.
type RequestKind string

// The kinds of Request.
const (
	RequestStatus       RequestKind = "status"
	RequestFence        RequestKind = "fence"        // has Node declared dead for Cause
	RequestFenceAck     RequestKind = "fence-ack"    // confirms that Node is fenced
	RequestRemoveVoter  RequestKind = "remove-voter" // takes the vote from the stopped Node
	RequestPausePolicy  RequestKind = "pause-policy"
	RequestResumePolicy RequestKind = "resume-policy"

	requestProbe RequestKind = "probe" // Node refused a connection; has no response
)

// Request is an operation that the coordinator performs for any node.
type Request struct {
	Kind  RequestKind `json:"kind"`
	Node  uint32      `json:"node,omitempty"`
	Cause string      `json:"cause,omitempty"`
	// ID and Incarnation, the one of Node, are set by Machine.Submit.
	ID          uint64 `json:"id,omitempty"`
	Incarnation uint64 `json:"incarnation,omitempty"`
}

// Response answers the Request with the same ID.
type Response struct {
	ID     uint64  `json:"id"`
	Error  string  `json:"error,omitempty"`
	Status *Status `json:"status,omitempty"`
	// Incarnation is that of the Request.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// Successor, unless it is zero, has adopted the locks of Incarnation. The fence must be requested again for it.
	Successor uint64 `json:"successor,omitempty"`
}

// Validate returns an error if a decoded value is inconsistent.
func (m *Message) Validate() error {
	if m.From.Node == 0 && m.Role != view.RoleWorker || m.From.Address == "" || m.Incarnation == 0 {
		return fmt.Errorf("sender with node number %d and incarnation %d is incomplete", m.From.Node, m.Incarnation)
	}
	errs := []error{checkLabel("address", m.From.Address)}
	if m.Join != nil && (m.Join.IsNodeAutomatic && m.Role != view.RoleWorker || !m.Join.IsNodeAutomatic && m.From.Node == 0) {
		errs = append(errs, errors.New("only a worker can join without a node number, and must then ask for one"))
	}
	if m.Join != nil {
		errs = append(errs, m.Join.Validate())
	}
	if m.LogReport != nil && m.LogReport.Log != nil {
		errs = append(errs, m.LogReport.Log.Validate())
	}
	if m.LogReport != nil && m.LogReport.SavedEpoch >= view.MaxEpoch {
		errs = append(errs, fmt.Errorf("saved epoch %d is not below %d", m.LogReport.SavedEpoch, view.MaxEpoch))
	}
	if m.WitnessQuery != nil && m.WitnessQuery.Epoch >= view.MaxEpoch ||
		m.WitnessReport != nil && m.WitnessReport.Epoch >= view.MaxEpoch {
		errs = append(errs, fmt.Errorf("the epoch of a witness message is not below %d", view.MaxEpoch))
	}
	if m.Update != nil {
		errs = append(errs, m.Update.Validate())
	}
	return errors.Join(errs...)
}

func (j *joinRequest) Validate() error {
	switch {
	case j.CapBytes <= 0:
		return fmt.Errorf("memory cap of %d bytes is not positive", j.CapBytes)
	case j.FailureTimeout < MinFailureTimeout || j.FailureTimeout > MaxFailureTimeout:
		return fmt.Errorf("failure timeout %v is outside %v to %v",
			j.FailureTimeout, MinFailureTimeout, MaxFailureTimeout)
	case j.SavedEpoch >= view.MaxEpoch:
		return fmt.Errorf("saved epoch %d is not below %d", j.SavedEpoch, view.MaxEpoch)
	}
	return errors.Join(checkLabel("name", j.Name), checkLabel("release", j.Release), checkLabel("key IDs", j.KeyIDs),
		checkLabel("rack", j.Rack), checkLabel("site", j.Site), j.Fence.Validate(), j.Fence.CheckLength())
}

func (u *update) Validate() error {
	for _, c := range u.Changes {
		if c == nil {
			return errors.New("update has a null change")
		}
		if err := c.Validate(); err != nil {
			return err
		}
	}
	if u.State != nil {
		return u.State.Validate()
	}
	return nil
}
