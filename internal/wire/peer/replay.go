package peer

import "github.com/lofthouse-pictures/loftlock/internal/resource"

// Replay gives the sender the locks that its predecessor held or awaited. Answer answers it.
type Replay struct {
	// PreviousIDs holds the predecessor's lock ID for each item.
	PreviousIDs [resource.KindCount]uint32
	// Ticket is zero for held locks. Otherwise the item of WaitingKind had it, and those before that were granted.
	Ticket      uint64
	WaitingKind resource.Kind
	// IsConverting keeps the conversion of the one held lock, whether it waits or has been granted.
	IsConverting bool
	// AreValuesConfirmed is that of wire.Replay.
	AreValuesConfirmed bool
	// HasSavedSeal lets the master ask for a SavedSeal, by OutcomeWouldBlock. Earlier releases ignore it.
	HasSavedSeal bool
	Reference
	Acquisition Acquisition
}

// Code implements Message.
func (m Replay) Code(c *Coder) Replay {
	c.begin(TypeReplay)
	m.code(c)
	m.Acquisition.code(c)
	for index := range m.PreviousIDs {
		code32(c, &m.PreviousIDs[index])
	}
	code64(c, &m.Ticket)
	codeEnum(c, &m.WaitingKind, resource.KindCount)
	codeFlags(c, &m.IsConverting, &m.AreValuesConfirmed, &m.HasSavedSeal)
	return m
}

// SavedSeal carries the filter of a seal lock that the sender's predecessor held at its exit.
type SavedSeal struct {
	Reference
	Filter resource.Filter
	// WorkerVersion is the latest version of the worker table that the predecessor had heard of when it saved the seal.
	WorkerVersion uint32
}

// Code implements Message.
func (m SavedSeal) Code(c *Coder) SavedSeal {
	c.begin(TypeSavedSeal)
	m.code(c)
	code32(c, &m.WorkerVersion)
	codeFilter(c, &m.Filter)
	return m
}
