package peer

import (
	"encoding/binary"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// MemberList is an encoded list of members.
type MemberList []byte

// Append returns the list with id added.
func (l MemberList) Append(id view.MemberID) MemberList {
	return binary.LittleEndian.AppendUint16(l, uint16(id))
}

// Len returns the number of members.
func (l MemberList) Len() int { return len(l) / 2 }

// Get returns the member at index.
func (l MemberList) Get(index int) view.MemberID {
	return view.MemberID(binary.LittleEndian.Uint16(l[2*index:]))
}

// Assign asks a node to rebuild an orphaned group from the records of Users. AssignResult answers it.
type Assign struct {
	Reference
	Key   []byte
	Users MemberList
	// PreviousGeneration, unless it is zero, is the generation that most of the users follow.
	PreviousGeneration uint64
	// CellCount is the size to reserve, or zero if the group has not been measured.
	CellCount uint32
	// IsForced lets the node decline only for lack of memory.
	IsForced bool
	// KeepsValues repeats an earlier master's Claim.
	KeepsValues bool
	// Claim is that of the previous master, if HasClaim is set.
	HasClaim bool
	Claim    Intents
}

// Code implements Message.
func (m Assign) Code(c *Coder) Assign {
	c.begin(TypeAssign)
	m.code(c)
	codeKey(c, &m.Key)
	codeBytes(c, (*[]byte)(&m.Users))
	code64(c, &m.PreviousGeneration)
	code32(c, &m.CellCount)
	if codeFlags(c, &m.IsForced, &m.KeepsValues, &m.HasClaim); m.HasClaim {
		m.Claim.code(c)
	}
	return m
}

// AssignOutcome is what became of an assignment.
type AssignOutcome uint8

// The outcomes of an assignment.
const (
	AssignRebuilt  AssignOutcome = iota
	AssignMeasured               // the group did not fit, and its size is now known
	AssignUnbalanced
	AssignNoMemory
	assignOutcomeCount
)

// AssignResult answers an Assign.
type AssignResult struct {
	Reference
	Outcome AssignOutcome
	// CellCount is the size that AssignMeasured reports.
	CellCount uint32
}

// Code implements Message.
func (m AssignResult) Code(c *Coder) AssignResult {
	c.begin(TypeAssignResult)
	m.code(c)
	codeEnum(c, &m.Outcome, assignOutcomeCount)
	code32(c, &m.CellCount)
	return m
}

// Collect asks a user of a group to ignore all earlier generations, and to send its locks as Entries and a CollectEnd.
type Collect struct {
	Reference
	// PreviousGeneration names the group, or is zero if Key does.
	PreviousGeneration uint64
	Key                []byte
}

// Code implements Message.
func (m Collect) Code(c *Coder) Collect {
	c.begin(TypeCollect)
	m.code(c)
	code64(c, &m.PreviousGeneration)
	if m.PreviousGeneration == 0 {
		codeKey(c, &m.Key)
	}
	return m
}

// ExpediteRebuild tells the target of an Assign that a request waits for the group.
type ExpediteRebuild struct{ Reference }

// Code implements Message.
func (m ExpediteRebuild) Code(c *Coder) ExpediteRebuild {
	c.begin(TypeExpediteRebuild)
	m.code(c)
	return m
}

// ExpediteCollection asks a user to answer a Collect before others.
type ExpediteCollection struct{ Reference }

// Code implements Message.
func (m ExpediteCollection) Code(c *Coder) ExpediteCollection {
	c.begin(TypeExpediteCollection)
	m.code(c)
	return m
}

// KeyRequest asks for a Collect with the key, because the sender does not follow the previous generation.
type KeyRequest struct{ Reference }

// Code implements Message.
func (m KeyRequest) Code(c *Coder) KeyRequest {
	c.begin(TypeKeyRequest)
	m.code(c)
	return m
}

// CollectEnd carries a user's last entries.
type CollectEnd struct {
	Reference
	Payload []byte
}

// Code implements Message.
func (m CollectEnd) Code(c *Coder) CollectEnd {
	c.begin(TypeCollectEnd)
	m.code(c)
	codeBytes(c, &m.Payload)
	return m
}

// Rebuilt tells a user that the generation of a Collect is now served.
type Rebuilt struct{ Reference }

// Code implements Message.
func (m Rebuilt) Code(c *Coder) Rebuilt {
	c.begin(TypeRebuilt)
	m.code(c)
	return m
}

// RoundID names the part of one member in one attempt of a directory's round.
// A server that is neither of the two passes a message with it on to its receiver.
type RoundID struct {
	Directory, Reporter view.MemberID
	Token               uint32
}

func (id *RoundID) code(c *Coder) {
	code16(c, &id.Directory)
	code16(c, &id.Reporter)
	code32(c, &id.Token)
}

// ReportRequest asks for a Report of each group in the shards that the directory was assigned in ShardEpoch.
type ReportRequest struct {
	RoundID
	ShardEpoch uint32
	// OmitsUsers asks only for the groups that the reporter masters.
	OmitsUsers bool
}

// Code implements Message.
func (m ReportRequest) Code(c *Coder) ReportRequest {
	c.begin(TypeReportRequest)
	m.code(c)
	code32(c, &m.ShardEpoch)
	codeFlags(c, &m.OmitsUsers)
	return m
}

// ReportEnd answers a ReportRequest, after the reports. It is relayed only if there were none.
type ReportEnd struct{ RoundID }

// Code implements Message.
func (m ReportEnd) Code(c *Coder) ReportEnd {
	c.begin(TypeReportEnd)
	m.code(c)
	return m
}

// EarlyUser names the requester of a Forward with an EarlyCount. Each precedes all Reports and the ReportEnd of its request.
type EarlyUser struct {
	Hash, ShardEpoch uint32
	User             view.MemberID
}

// Code implements Message.
func (m EarlyUser) Code(c *Coder) EarlyUser {
	c.begin(TypeEarlyUser)
	code32(c, &m.Hash)
	code32(c, &m.ShardEpoch)
	code16(c, &m.User)
	return m
}

// Report tells a shard's new directory what the sender has of one group.
type Report struct {
	Hash, ShardEpoch uint32
	Key              []byte
	// MasterGeneration is the generation that the sender masters, or zero.
	MasterGeneration uint64
	IsUser           bool
	// KeepsValues repeats the master's Claim.
	KeepsValues bool
}

// Code implements Message.
func (m Report) Code(c *Coder) Report {
	c.begin(TypeReport)
	code32(c, &m.Hash)
	code32(c, &m.ShardEpoch)
	codeKey(c, &m.Key)
	code64(c, &m.MasterGeneration)
	codeFlags(c, &m.IsUser, &m.KeepsValues)
	return m
}

// Reserve asks a node to keep CellCount cells free for the rebuild of a large group, in place of the
// sender's earlier reservation with the same Token. Reserved answers it, unless CellCount is zero.
// Token zero asks a successor to keep the cells for any master of the group, and has no answer.
type Reserve struct{ Hash, Token, CellCount uint32 }

// Code implements Message.
func (m Reserve) Code(c *Coder) Reserve {
	c.begin(TypeReserve)
	code32(c, &m.Hash)
	code32(c, &m.Token)
	code32(c, &m.CellCount)
	return m
}

// Reserved answers a Reserve. CellCount is zero if the sender lacks the memory, and has changed nothing.
type Reserved struct{ Token, CellCount uint32 }

// Code implements Message.
func (m Reserved) Code(c *Coder) Reserved {
	c.begin(TypeReserved)
	code32(c, &m.Token)
	code32(c, &m.CellCount)
	return m
}
