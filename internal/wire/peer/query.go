package peer

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Action is what a Query asks of a group's master.
type Action uint8

// The actions.
const (
	ActionDump Action = iota
	ActionMove
	ActionPin
	ActionUnpin
	actionCount
)

// QueryID identifies one attempt of a query.
type QueryID struct {
	Origin view.MemberID
	Token  uint32
}

// Query carries an operator's request to the directory. QueryEnd answers it.
type Query struct {
	QueryID
	Hash   uint32
	Key    []byte
	Action Action
	// File and Kind name the resource.
	File resource.File
	Kind resource.Kind
	// If File has ranges, a dump lists the locks with which a request for Range in Mode would conflict.
	Range *resource.Range
	Mode  resource.Mode
	// Target is the next master, or zero.
	Target view.MemberID
	// SkipsDelegates lets a dump leave out the locks of delegates that have not answered its recall.
	SkipsDelegates bool
}

// Code implements Message.
func (m Query) Code(c *Coder) Query {
	c.begin(TypeQuery)
	codeQuery(c, &m)
	return m
}

func codeQuery(c *Coder, m *Query) {
	code32(c, &m.Hash)
	code16(c, &m.Origin)
	code32(c, &m.Token)
	codeKey(c, &m.Key)
	codeEnum(c, &m.Action, actionCount)
	codeFile(c, &m.File)
	codeEnum(c, &m.Kind, resource.KindCount)
	codeRange(c, &m.Range, m.File.HasRanges())
	codeMode(c, &m.Mode)
	code16(c, &m.Target)
	codeFlags(c, &m.SkipsDelegates)
}

// QueryMaster passes a Query from the directory to the master of Generation.
type QueryMaster struct {
	Query
	Generation uint64
}

// Code implements Message.
func (m QueryMaster) Code(c *Coder) QueryMaster {
	c.begin(TypeQueryMaster)
	codeQuery(c, &m.Query)
	code64(c, &m.Generation)
	return m
}

// QueryEntry is one holder or waiter of a dump.
type QueryEntry struct {
	Token  uint32
	Owner  view.MemberID
	LockID uint32
	Mode   resource.Mode
	// RequestedMode is NoMode unless the lock waits. Ticket is zero until its node has acknowledged it.
	RequestedMode resource.Mode
	Ticket        uint64
	Range         *resource.Range
	IsCarrier     bool
	// Node and Host describe Owner if that is a worker, which the receiver may not know.
	Node uint32
	Host []byte
}

// Code implements Message.
func (m QueryEntry) Code(c *Coder) QueryEntry {
	c.begin(TypeQueryEntry)
	code32(c, &m.Token)
	code16(c, &m.Owner)
	code32(c, &m.LockID)
	codeMode(c, &m.Mode)
	code8(c, &m.RequestedMode)
	code64(c, &m.Ticket)
	hasRange := m.Range != nil
	codeFlags(c, &hasRange, &m.IsCarrier)
	codeRange(c, &m.Range, hasRange)
	code32(c, &m.Node)
	codeBytes(c, &m.Host)
	return m
}

// QueryResult ends one attempt of a query.
type QueryResult uint8

// The results of a query.
const (
	QueryDone QueryResult = iota
	QueryRetry
	QueryNoMaster
	QueryDeclined
	QueryRedirected // the file belongs to a child of the fragment
	QueryUnmastered // the group has locks, but no node has memory to master it
	QueryDemoted    // the group waits for the demoted AbsentNode
	queryResultCount
)

// QueryEnd answers a Query.
type QueryEnd struct {
	Token    uint32
	Result   QueryResult
	IsPinned bool
	// OmittedCount is the number of locks that a dump leaves out.
	OmittedCount uint32
	// AbsentNode, unless it is zero, is the node number of a demoted member whose locks are unknown.
	AbsentNode uint32
}

// Code implements Message.
func (m QueryEnd) Code(c *Coder) QueryEnd {
	c.begin(TypeQueryEnd)
	code32(c, &m.Token)
	codeEnum(c, &m.Result, queryResultCount)
	codeFlags(c, &m.IsPinned)
	code32(c, &m.OmittedCount)
	code32(c, &m.AbsentNode)
	return m
}

const (
	// MaxCommandLength bounds Description.Command. Linux keeps 15 bytes of a program's name.
	MaxCommandLength = 32
	// maxDetailsLength also holds a user's number and the labels, each with its length.
	maxDetailsLength = MaxCommandLength + 16 + wire.MaxLabelsLength
)

// Describe asks a lock's node about the entry at EntryIndex of a dump. Description answers it.
type Describe struct {
	Hash, Token, EntryIndex, LockID uint32
	FileIndex                       uint16
	Kind                            resource.Kind
	// MemberIndex selects one of the locks that have joined a carrier, in that order.
	MemberIndex uint8
	// Worker is zero unless a server relays the message: on the way to the server it is the lock's worker, and then the asking one.
	Worker view.MemberID
}

// Code implements Message.
func (m Describe) Code(c *Coder) Describe {
	c.begin(TypeDescribe)
	code32(c, &m.Hash)
	code32(c, &m.Token)
	code32(c, &m.EntryIndex)
	code32(c, &m.LockID)
	code16(c, &m.FileIndex)
	code8(c, &m.Kind)
	code8(c, &m.MemberIndex)
	code16(c, &m.Worker)
	codePadding(c, maxDetailsLength)
	return m
}

// LockState is what a lock's node says of it.
type LockState uint8

// The states of a described lock.
const (
	LockUndescribed LockState = iota
	LockGone
	LockWaiting
	LockGranted
	lockStateCount
)

// LockDetails holds what only a lock's own node knows.
type LockDetails struct {
	State                 LockState
	PID                   uint32
	Command, User, Labels []byte
	Sequence              uint64
	AgeSeconds            uint32
	// WasReplayed says that AgeSeconds counts from a replay.
	WasReplayed bool
	// MemberCount is the number of locks that have joined a carrier, or zero.
	MemberCount uint8
}

// GetRegisteredID returns the ID under which a member that has left its carrier is known to the master, or zero.
// With LockGone, PID holds that.
func (d *LockDetails) GetRegisteredID() uint32 {
	if d.State != LockGone {
		return 0
	}
	return d.PID
}

// Description answers a Describe.
type Description struct {
	Token, EntryIndex uint32
	LockDetails
	// Worker, unless it is zero, is the worker to which the receiver relays the message.
	Worker view.MemberID
}

// Code implements Message.
func (m Description) Code(c *Coder) Description {
	c.begin(TypeDescription)
	code32(c, &m.Token)
	code32(c, &m.EntryIndex)
	codeEnum(c, &m.State, lockStateCount)
	code32(c, &m.PID)
	codeBytes(c, &m.Command)
	codeBytes(c, &m.User)
	codeBytes(c, &m.Labels)
	code64(c, &m.Sequence)
	code32(c, &m.AgeSeconds)
	codeFlags(c, &m.WasReplayed)
	code8(c, &m.MemberCount)
	code16(c, &m.Worker)
	return m
}
