package peer

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// This file holds the messages that let the cluster serve a demoted node's groups and shards before its fence.

// Inquiry asks the directory about a generation whose master is demoted. The directory has the
// group taken over if it can. It answers only a generation that has ended, with NotMaster.
type Inquiry struct{ Reference }

// Code implements Message.
func (m Inquiry) Code(c *Coder) Inquiry {
	c.begin(TypeInquiry)
	m.code(c)
	return m
}

// Superseded tells a demoted master that its generation has been taken over.
type Superseded struct{ Reference }

// Code implements Message.
func (m Superseded) Code(c *Coder) Superseded {
	c.begin(TypeSuperseded)
	m.code(c)
	return m
}

// Claim replaces the directory's bound on what the clients of a group's master may have. Outside Slots they hold and
// await at most PR. The directory answers with Claimed, and only if the sender still masters that generation.
type Claim struct {
	Reference
	Token uint32
	Slots Slots
	// KeepsValues says that the group may have a value block, so that it must not be taken over.
	KeepsValues bool
	// IsAwaited says that a request waits for the answer.
	IsAwaited bool
}

// Code implements Message.
func (m Claim) Code(c *Coder) Claim {
	c.begin(TypeClaim)
	m.code(c)
	code32(c, &m.Token)
	m.Slots.code(c)
	codeFlags(c, &m.KeepsValues, &m.IsAwaited)
	return m
}

// Claimed confirms a Claim.
type Claimed struct {
	Reference
	Token uint32
}

// Code implements Message.
func (m Claimed) Code(c *Coder) Claimed {
	c.begin(TypeClaimed)
	m.code(c)
	code32(c, &m.Token)
	return m
}

// GroupFilter is a superset of some groups of one shard. It has a bit for the upper byte of each hash.
type GroupFilter [4]uint64

// Add adds the group with the given hash.
func (f *GroupFilter) Add(hash uint32) { f[hash>>30] |= 1 << (hash >> 24 % 64) }

// Contains reports whether the group with the given hash may have been added.
func (f *GroupFilter) Contains(hash uint32) bool { return f[hash>>30]>>(hash>>24%64)&1 != 0 }

// Unite adds the groups of other.
func (f *GroupFilter) Unite(other GroupFilter) {
	for index, word := range other {
		f[index] |= word
	}
}

// ShardGroups names some groups of a shard, as of Epoch.
type ShardGroups struct {
	Epoch      uint32
	ShardIndex uint16
	Groups     GroupFilter
}

func (s *ShardGroups) code(c *Coder) {
	code32(c, &s.Epoch)
	code16(c, &s.ShardIndex)
	for index := range s.Groups {
		code64(c, &s.Groups[index])
	}
}

// Certificate tells a directory's witness that each group of the shard outside Groups has a master that is neither in the
// directory's failure domain nor demoted.
type Certificate struct{ ShardGroups }

// Code implements Message.
func (m Certificate) Code(c *Coder) Certificate {
	c.begin(TypeCertificate)
	m.code(c)
	return m
}

// Handover tells the new directory of a shard, assigned in Epoch, which groups may have locks although no master reports them.
type Handover struct {
	ShardGroups
	// IsCertified says that Groups includes the last Certificate of the previous directory.
	IsCertified bool
	// Domain is the failure domain that the certificate covers, in the view of Epoch. It is zero if that has no server of it.
	Domain view.MemberID
}

// Code implements Message.
func (m Handover) Code(c *Coder) Handover {
	c.begin(TypeHandover)
	m.code(c)
	codeFlags(c, &m.IsCertified)
	code16(c, &m.Domain)
	return m
}
