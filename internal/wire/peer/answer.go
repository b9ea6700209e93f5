package peer

import "github.com/lofthouse-pictures/loftlock/internal/resource"

// This file holds the messages from a master to a requester.

// Outcome is what became of the first item of an Acquisition that was not granted at once.
type Outcome uint8

// The outcomes.
const (
	OutcomeGranted Outcome = iota // there is no such item
	OutcomeQueued
	OutcomeWouldBlock
	OutcomeDeadlock
	OutcomeRefused
	OutcomeRedirected // the file belongs to a child of the fragment
	// OutcomeAdopted says that the master has kept what it could of a waiting Replay, whose rest
	// an Acquire must now repeat. Sequence is the ticket of the first item that is not granted, or zero.
	OutcomeAdopted
	OutcomeLost // the predecessor did not have the locks of a Replay
	outcomeCount
)

// This constant overflows, and compilation fails, if an Outcome exceeds its three bits of an Answer.
const _ = 8 - outcomeCount

// Limit names the limit for which a request is refused.
type Limit uint8

// The limits.
const (
	LimitNone      Limit = iota
	LimitRequester       // the records of a node's own clients
	LimitAdmission       // all lock memory of a node
	LimitResource        // the locks of one resource
	LimitDirectory       // the entries of a directory shard
	LimitCluster         // no node has memory for the group
	// LimitParking is the memory for a request that must wait. The master may have its locks from an earlier one.
	LimitParking
	limitCount
)

// Answer answers an Acquisition, which it names by its first lock.
type Answer struct {
	LockAddress
	// GrantedCount items are granted, each with its element of SharedSequences or, if that is zero, with Sequence.
	GrantedCount    uint8
	Sequence        uint64
	SharedSequences [resource.KindCount]uint64
	Outcome         Outcome
	// With HasMode, Mode is the one that the first lock has if it is granted, and else the one that was requested for it.
	HasMode bool
	Mode    resource.Mode
	// Limit and RetryMilliseconds belong to OutcomeRefused.
	Limit                Limit
	RetryMilliseconds    uint16
	NeedsAcknowledgement bool
	// OffersDelegation invites a request for the delegation lock.
	// WasParked says that the request has waited for a peer.
	OffersDelegation, WasParked bool
}

// An Answer has these fields after its address. Those from answerSharedSequenceOffset on are left out if they are unused.
const (
	answerSequenceOffset       = addressLength
	answerOutcomeOffset        = answerSequenceOffset + 8 // with HasMode in bit 3, and Mode above it
	answerFlagsOffset          = answerOutcomeOffset + 1  // with the number of granted items in the upper four bits
	answerSharedSequenceOffset = answerFlagsOffset + 1
	answerLimitOffset          = answerSharedSequenceOffset + 8*resource.KindCount
	answerRetryOffset          = answerLimitOffset + 1
	longAnswerLength           = answerRetryOffset + 2
)

// SetMode sets Mode if request has asked for it.
func (m *Answer) SetMode(request *Acquisition, mode resource.Mode) {
	if request.ChecksMode {
		m.HasMode, m.Mode = true, mode
	}
}

// Len implements Frequent.
func (m *Answer) Len() int {
	if m.SharedSequences[0]|m.SharedSequences[1]|m.SharedSequences[2] != 0 || m.Outcome == OutcomeRefused {
		return headerLength + longAnswerLength
	}
	return headerLength + answerSharedSequenceOffset
}

// Put implements Frequent.
func (m *Answer) Put(buffer []byte) {
	body := buffer[headerLength:]
	body[answerFlagsOffset] = m.GrantedCount<<4 |
		toBit(m.NeedsAcknowledgement) | toBit(m.OffersDelegation)<<1 | toBit(m.WasParked)<<2 |
		toBit(len(body) == longAnswerLength)<<3
	body[answerOutcomeOffset] = uint8(m.Outcome) | toBit(m.HasMode)<<3 | uint8(m.Mode)<<4
	order.PutUint64(body[answerSequenceOffset:], m.Sequence)
	m.putAddress(buffer, TypeAnswer)
	if len(body) == longAnswerLength {
		for index, sequence := range m.SharedSequences {
			order.PutUint64(body[answerSharedSequenceOffset+8*index:], sequence)
		}
		body[answerLimitOffset] = uint8(m.Limit)
		order.PutUint16(body[answerRetryOffset:], m.RetryMilliseconds)
	}
}

func (m *Answer) decode(body []byte) bool {
	switch len(body) {
	case answerSharedSequenceOffset:
		m.SharedSequences, m.Limit, m.RetryMilliseconds = [resource.KindCount]uint64{}, LimitNone, 0
	case longAnswerLength:
		for index := range m.SharedSequences {
			m.SharedSequences[index] = order.Uint64(body[answerSharedSequenceOffset+8*index:])
		}
		m.Limit, m.RetryMilliseconds = Limit(body[answerLimitOffset]), order.Uint16(body[answerRetryOffset:])
	default:
		return false
	}
	flags, outcome := body[answerFlagsOffset], body[answerOutcomeOffset]
	m.getAddress((*[addressLength]byte)(body))
	m.Sequence, m.Outcome = order.Uint64(body[answerSequenceOffset:]), Outcome(outcome&7)
	m.HasMode, m.Mode = outcome&8 != 0, resource.Mode(outcome>>4)
	m.NeedsAcknowledgement, m.OffersDelegation, m.WasParked = flags&1 != 0, flags&2 != 0, flags&4 != 0
	m.GrantedCount = flags >> 4
	return m.Mode.IsValid() && m.Limit < limitCount && flags>>3&1 == toBit(len(body) == longAnswerLength)
}

// Code implements Message.
func (m Answer) Code(c *Coder) Answer {
	if c.isDecoding {
		c.require(m.decode(c.readBytes(len(c.data))))
	} else {
		m.Put(c.restart(m.Len()))
	}
	return m
}

// Granted grants a lock that has waited.
type Granted struct {
	LockAddress
	Sequence             uint64
	NeedsAcknowledgement bool
	// With HasMode, Mode is the one that the lock now has.
	HasMode bool
	Mode    resource.Mode
}

// Code implements Message.
func (m Granted) Code(c *Coder) Granted {
	c.begin(TypeGranted)
	m.code(c)
	code64(c, &m.Sequence)
	flags := toBit(m.NeedsAcknowledgement) | toBit(m.HasMode)<<3 | uint8(m.Mode)<<4
	code8(c, &flags)
	m.NeedsAcknowledgement, m.HasMode, m.Mode = flags&1 != 0, flags&8 != 0, resource.Mode(flags>>4)
	c.require(m.Mode.IsValid())
	return m
}

// Ticket discloses a waiter's position. Acknowledge answers it.
type Ticket struct {
	LockAddress
	Ticket uint64
}

// Code implements Message.
func (m Ticket) Code(c *Coder) Ticket {
	c.begin(TypeTicket)
	m.code(c)
	code64(c, &m.Ticket)
	return m
}

// Blocking says that the lock blocks a waiter for Mode or, with IsTry, has failed a try-lock.
type Blocking struct {
	LockAddress
	Mode  resource.Mode
	IsTry bool
}

// Code implements Message.
func (m Blocking) Code(c *Coder) Blocking {
	c.begin(TypeBlocking)
	m.code(c)
	codeMode(c, &m.Mode)
	codeFlags(c, &m.IsTry)
	return m
}

// Value carries the value block, or nil if it is invalid, for the grant that follows.
type Value struct {
	LockAddress
	Value *resource.Value
}

// Code implements Message.
func (m Value) Code(c *Coder) Value {
	c.begin(TypeValue)
	m.code(c)
	codeValue(c, &m.Value)
	return m
}

// ValueBackup gives a lock's node a copy of the resource's value block. A nil Value revokes that copy.
type ValueBackup struct {
	LockAddress
	// DemotedEpoch is that of the receiver in the sender's view.
	DemotedEpoch uint32
	Value        *resource.Value
}

// Code implements Message.
func (m ValueBackup) Code(c *Coder) ValueBackup {
	c.begin(TypeValueBackup)
	m.code(c)
	code32(c, &m.DemotedEpoch)
	codeValue(c, &m.Value)
	return m
}

// MaxSealLength is the largest filter of a sealed fragment in bytes.
const MaxSealLength = 4096

// Seal carries a fragment's filter, for the grant of the seal lock that follows.
type Seal struct {
	LockAddress
	Filter resource.Filter
}

// Code implements Message.
func (m Seal) Code(c *Coder) Seal {
	c.begin(TypeSeal)
	m.code(c)
	codeFilter(c, &m.Filter)
	return m
}

func codeFilter(c *Coder, filter *resource.Filter) {
	codeBytes(c, (*[]byte)(filter))
	c.require(len(*filter) > 0 && len(*filter) <= MaxSealLength)
}

// Updated confirms an Update.
type Updated struct{ LockAddress }

// Code implements Message.
func (m Updated) Code(c *Coder) Updated {
	c.begin(TypeUpdated)
	m.code(c)
	return m
}

// Released confirms a Release.
type Released struct{ LockAddress }

// Len implements Frequent.
func (m *Released) Len() int { return headerLength + addressLength }

// Put implements Frequent.
func (m *Released) Put(buffer []byte) { m.putAddress(buffer, TypeReleased) }

func (m *Released) decode(body []byte) bool {
	if len(body) == addressLength {
		m.getAddress((*[addressLength]byte)(body))
	}
	return len(body) == addressLength
}

// Code implements Message.
func (m Released) Code(c *Coder) Released {
	if c.isDecoding {
		c.require(m.decode(c.readBytes(len(c.data))))
	} else {
		m.Put(c.restart(m.Len()))
	}
	return m
}
