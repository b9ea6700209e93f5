package peer

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// This file holds the messages that copy the entries of a directory shard: from its owner to its backup, and from either
// to its next owner. Each carries the Token of the CopyRequest that it follows, and has no effect after a later request.

// CopyRequest asks for an EntryCopy of each entry of a shard, and then for CopyEnd. An owner also sends all later changes.
type CopyRequest struct {
	ShardIndex uint16
	// Epoch is that of the pair if a backup asks, and that of the term if an owner does.
	Epoch uint32
	// Token is zero if the sender has given up its copy.
	Token uint32
}

// Code implements Message.
func (m CopyRequest) Code(c *Coder) CopyRequest {
	c.begin(TypeCopyRequest)
	code16(c, &m.ShardIndex)
	code32(c, &m.Epoch)
	code32(c, &m.Token)
	return m
}

// CopyEnd answers a CopyRequest or a CopyCheck. An owner repeats it when it waits for a bypassed backup again, or gives that up.
type CopyEnd struct {
	ShardIndex uint16
	Token      uint32
	// Version is zero if the receiver gets or has no complete copy. Otherwise it rises with each CopyEnd of one owner.
	Version uint64
}

// Code implements Message.
func (m CopyEnd) Code(c *Coder) CopyEnd {
	c.begin(TypeCopyEnd)
	code16(c, &m.ShardIndex)
	code32(c, &m.Token)
	code64(c, &m.Version)
	return m
}

// CopyVersion names a backup's copy, from the CopyEnd with Version on, in the pair of Epoch.
type CopyVersion struct {
	ShardIndex uint16
	Epoch      uint32
	Version    uint64
}

func (v *CopyVersion) code(c *Coder) {
	code16(c, &v.ShardIndex)
	code32(c, &v.Epoch)
	code64(c, &v.Version)
}

// Bypass tells the arbiter of a shard that the owner's results no longer wait for a copy.
type Bypass struct{ CopyVersion }

// Code implements Message.
func (m Bypass) Code(c *Coder) Bypass {
	c.begin(TypeBypass)
	m.code(c)
	return m
}

// CopyCheck asks the arbiter, after the end of a term, whether the sender's copy has been bypassed.
type CopyCheck struct {
	CopyVersion
	Token uint32
}

// Code implements Message.
func (m CopyCheck) Code(c *Coder) CopyCheck {
	c.begin(TypeCopyCheck)
	m.code(c)
	code32(c, &m.Token)
	return m
}

// EntryState is a directory entry without its key and its users.
type EntryState struct {
	// Master has, or is about to have, the copy of Generation. It is zero for an orphan.
	Generation uint64
	Master     view.MemberID
	// KeepsValues and Claim repeat the master's Claim.
	KeepsValues, HasClaim bool
	Claim                 Intents
	// HasUnlistedUsers makes every member count as a user.
	HasUnlistedUsers bool
	// MayLackUsers says that Master may have to name further users in an EarlyUser.
	MayLackUsers bool
}

func (s *EntryState) code(c *Coder) {
	code64(c, &s.Generation)
	code16(c, &s.Master)
	if codeFlags(c, &s.KeepsValues, &s.HasClaim, &s.HasUnlistedUsers, &s.MayLackUsers); s.HasClaim {
		s.Claim.code(c)
	}
}

// EntryCopy creates or replaces an entry, and adds Users to it.
type EntryCopy struct {
	Hash, Token uint32
	Key         []byte
	State       EntryState
	Users       MemberList
}

// Code implements Message.
func (m EntryCopy) Code(c *Coder) EntryCopy {
	c.begin(TypeEntryCopy)
	code32(c, &m.Hash)
	code32(c, &m.Token)
	codeKey(c, &m.Key)
	m.State.code(c)
	codeBytes(c, (*[]byte)(&m.Users))
	return m
}

// EntryUpdate changes the entry that had the generation of Reference. Without one, an EntryCopy is still to come.
type EntryUpdate struct {
	Reference
	Token uint32
	State EntryState
	// AddedUser may be zero.
	AddedUser view.MemberID
}

// Code implements Message.
func (m EntryUpdate) Code(c *Coder) EntryUpdate {
	c.begin(TypeEntryUpdate)
	m.code(c)
	code32(c, &m.Token)
	m.State.code(c)
	code16(c, &m.AddedUser)
	return m
}

// EntryRemoval removes User from an entry, or the entry if User is zero.
type EntryRemoval struct {
	Reference
	Token uint32
	User  view.MemberID
}

// Code implements Message.
func (m EntryRemoval) Code(c *Coder) EntryRemoval {
	c.begin(TypeEntryRemoval)
	m.code(c)
	code32(c, &m.Token)
	code16(c, &m.User)
	return m
}
