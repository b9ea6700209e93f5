package peer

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

// Claim replaces the directory's bound on what a group's users may have. The directory accepts it only in ShardEpoch, and
// only if the sender still masters that generation. It then answers with Claimed, unless Token is zero.
type Claim struct {
	Reference
	Token, ShardEpoch uint32
	Intents           Intents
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
	code32(c, &m.ShardEpoch)
	m.Intents.code(c)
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
