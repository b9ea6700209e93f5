package peer

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// This file holds the messages that locate a master.

// LookupID identifies a lookup on its way through the directory and the master.
type LookupID struct {
	Hash      uint32
	Token     uint32
	Requester view.MemberID
}

// ProtectionToken is the Token of a lookup that only announces a value block, and locates nothing.
const ProtectionToken = 0

func (id *LookupID) code(c *Coder) {
	code32(c, &id.Hash)
	code32(c, &id.Token)
	code16(c, &id.Requester)
}

// Lookup asks the directory for a group's master. Located, Retry or Unmastered answers it.
type Lookup struct {
	LookupID
	Key []byte
	// Epoch is the requester's. A master applies Acquisition, which may have no item, only in that epoch.
	Epoch       uint32
	Acquisition Acquisition
	// AcceptsMastership says that the requester offers to master the group if it is new.
	AcceptsMastership bool
	// DeclineCount is the number of nodes that have declined to create the group.
	DeclineCount uint8
}

// Code implements Message.
func (m Lookup) Code(c *Coder) Lookup {
	c.begin(TypeLookup)
	codeLookup(c, &m)
	return m
}

func codeLookup(c *Coder, m *Lookup) {
	m.code(c)
	codeKey(c, &m.Key)
	code32(c, &m.Epoch)
	m.Acquisition.code(c)
	codeFlags(c, &m.AcceptsMastership)
	code8(c, &m.DeclineCount)
}

// Forward passes a Lookup from the directory to the master of Generation.
type Forward struct {
	Lookup
	Generation uint64
	// EarlyCount is zero if the shard's backup lists the requester. Otherwise it is the number of the shard's last early
	// forwards, with this one, whose requesters the backup may lack.
	EarlyCount uint8
}

// Code implements Message.
func (m Forward) Code(c *Coder) Forward {
	c.begin(TypeForward)
	codeLookup(c, &m.Lookup)
	code64(c, &m.Generation)
	code8(c, &m.EarlyCount)
	return m
}

// Create is a Forward to the node that the directory has chosen as the master of a new group.
type Create struct {
	Lookup
	Generation uint64
}

// Code implements Message.
func (m Create) Code(c *Coder) Create {
	c.begin(TypeCreate)
	codeLookup(c, &m.Lookup)
	code64(c, &m.Generation)
	return m
}

// Decline returns a Create to the directory, for lack of memory.
type Decline struct {
	Lookup
	Generation uint64
}

// Code implements Message.
func (m Decline) Code(c *Coder) Decline {
	c.begin(TypeDecline)
	codeLookup(c, &m.Lookup)
	code64(c, &m.Generation)
	return m
}

// Bounce returns a lookup that the master cannot answer now to the directory, which sends the Retry.
type Bounce struct{ LookupID }

// Code implements Message.
func (m Bounce) Code(c *Coder) Bounce {
	c.begin(TypeBounce)
	m.code(c)
	return m
}

// Located tells a requester that the sender is the master.
type Located struct {
	Reference
	Token     uint32
	Directory view.MemberID
	// HasAcquisition says that the master has taken the lookup's Acquisition and will answer it.
	HasAcquisition bool
}

// Code implements Message.
func (m Located) Code(c *Coder) Located {
	c.begin(TypeLocated)
	m.code(c)
	code32(c, &m.Token)
	code16(c, &m.Directory)
	codeFlags(c, &m.HasAcquisition)
	return m
}

// RetryReason says why a lookup must be repeated.
type RetryReason uint8

// The reasons for a Retry.
const (
	RetryInTransition RetryReason = iota // the group or its shard is moving, or a link has no credit
	RetryNoMemory                        // the shard does not fit in its directory's memory
	RetryPostponed                       // the directory has made the requester wait already
	retryReasonCount
)

// Retry asks a requester to repeat its lookup.
type Retry struct {
	Hash, Token uint32
	Reason      RetryReason
}

// Code implements Message.
func (m Retry) Code(c *Coder) Retry {
	c.begin(TypeRetry)
	code32(c, &m.Hash)
	code32(c, &m.Token)
	codeEnum(c, &m.Reason, retryReasonCount)
	return m
}

// Unmastered says that no node serves the group in this generation, because none has memory for it.
type Unmastered struct {
	Reference
	Token uint32
}

// Code implements Message.
func (m Unmastered) Code(c *Coder) Unmastered {
	c.begin(TypeUnmastered)
	m.code(c)
	code32(c, &m.Token)
	return m
}

// NotMaster tells a requester that the reference is no longer served.
type NotMaster struct{ Reference }

// Code implements Message.
func (m NotMaster) Code(c *Coder) NotMaster {
	c.begin(TypeNotMaster)
	m.code(c)
	return m
}

// Remove tells the directory that the master has dropped the empty group.
type Remove struct{ Reference }

// Code implements Message.
func (m Remove) Code(c *Coder) Remove {
	c.begin(TypeRemove)
	m.code(c)
	return m
}

// Forget tells the directory that the sender has no record of the group any more.
type Forget struct{ Reference }

// AnyGeneration in a Forget stands for all groups with its hash. A node without a lock is not told of a new generation.
const AnyGeneration = 0

// Code implements Message.
func (m Forget) Code(c *Coder) Forget {
	c.begin(TypeForget)
	m.code(c)
	return m
}
