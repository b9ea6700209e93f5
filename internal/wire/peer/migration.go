package peer

import "github.com/lofthouse-pictures/loftlock/internal/resource"

// MigrationID names one attempt to move a group. Its Reference is the source's.
type MigrationID struct {
	Reference
	Token uint32
}

func (id *MigrationID) code(c *Coder) {
	id.Reference.code(c)
	code32(c, &id.Token)
}

// Offer asks the target to reserve CellCount cells for a group. Accept or Reject answers it.
type Offer struct {
	MigrationID
	Key       []byte
	CellCount uint32
	// Trigger is a placement.Trigger, and Metric the figure that the target's policy needs for it.
	Trigger uint8
	Metric  int64
}

// Code implements Message.
func (m Offer) Code(c *Coder) Offer {
	c.begin(TypeOffer)
	m.code(c)
	codeKey(c, &m.Key)
	code32(c, &m.CellCount)
	code8(c, &m.Trigger)
	code64(c, &m.Metric)
	return m
}

// Accept says that the target has reserved the memory.
type Accept struct{ MigrationID }

// Code implements Message.
func (m Accept) Code(c *Coder) Accept {
	c.begin(TypeAccept)
	m.code(c)
	return m
}

// Reject is the target's veto on an Offer.
type Reject struct{ MigrationID }

// Code implements Message.
func (m Reject) Code(c *Coder) Reject {
	c.begin(TypeReject)
	m.code(c)
	return m
}

// Entries carries locks to the next master, in a migration or a rebuild. EntryReader decodes the payload.
type Entries struct {
	Reference
	Payload []byte
}

// Code implements Message.
func (m Entries) Code(c *Coder) Entries {
	c.begin(TypeEntries)
	m.code(c)
	codeBytes(c, &m.Payload)
	return m
}

// SealCopy carries a sealed fragment's filter to the next master, before the entry of a seal lock.
type SealCopy struct {
	Reference
	Filter resource.Filter
}

// Code implements Message.
func (m SealCopy) Code(c *Coder) SealCopy {
	c.begin(TypeSealCopy)
	m.code(c)
	codeFilter(c, &m.Filter)
	return m
}

// TransferEnd says that the source has sent all entries.
type TransferEnd struct {
	Reference
	IsPinned, KeepsValues bool
	PolicyState           []byte
}

// Code implements Message.
func (m TransferEnd) Code(c *Coder) TransferEnd {
	c.begin(TypeTransferEnd)
	m.code(c)
	codeFlags(c, &m.IsPinned, &m.KeepsValues)
	codeBytes(c, &m.PolicyState)
	return m
}

// Commit asks the directory to make the sender the master if the generation is current.
type Commit struct {
	Reference
	// ShardEpoch is that of the group's shard in the sender's view. Any later assignment ignores the commit and its result.
	ShardEpoch uint32
	// IsUser says that the sender's own clients will use the group without a lookup.
	IsUser bool
}

// Code implements Message.
func (m Commit) Code(c *Coder) Commit {
	c.begin(TypeCommit)
	m.code(c)
	code32(c, &m.ShardEpoch)
	codeFlags(c, &m.IsUser)
	return m
}

// CommitResult answers a Commit.
type CommitResult struct {
	Reference
	ShardEpoch uint32
	// NextGeneration is zero unless the commit has succeeded.
	NextGeneration uint64
	// IsPostponed says that the shard is incomplete, and that the commit must be repeated.
	IsPostponed bool
}

// Code implements Message.
func (m CommitResult) Code(c *Coder) CommitResult {
	c.begin(TypeCommitResult)
	m.code(c)
	code32(c, &m.ShardEpoch)
	code64(c, &m.NextGeneration)
	codeFlags(c, &m.IsPostponed)
	return m
}

// MigrationEnd tells the source whether the target has become the master.
type MigrationEnd struct {
	MigrationID
	IsCommitted bool
}

// Code implements Message.
func (m MigrationEnd) Code(c *Coder) MigrationEnd {
	c.begin(TypeMigrationEnd)
	m.code(c)
	codeFlags(c, &m.IsCommitted)
	return m
}

// Abort tells the target to drop its reservation.
type Abort struct{ MigrationID }

// Code implements Message.
func (m Abort) Code(c *Coder) Abort {
	c.begin(TypeAbort)
	m.code(c)
	return m
}

// Mastered tells a node with a lock in the group that the sender serves it after a migration.
type Mastered struct {
	Reference
	Key []byte
}

// Code implements Message.
func (m Mastered) Code(c *Coder) Mastered {
	c.begin(TypeMastered)
	m.code(c)
	codeKey(c, &m.Key)
	return m
}

// RebalanceRequest says that the sender is below its share, and asks for groups.
type RebalanceRequest struct{ Bytes int64 }

// Code implements Message.
func (m RebalanceRequest) Code(c *Coder) RebalanceRequest {
	c.begin(TypeRebalanceRequest)
	code64(c, &m.Bytes)
	return m
}
