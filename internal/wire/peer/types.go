package peer

// Type is the first byte of a message.
type Type uint8

// The message types. Each is named after its Go type.
const (
	TypeAcquire Type = iota + 1
	TypeUpdate
	TypeRelease
	TypeAcknowledge
	TypeAnswer
	TypeGranted
	TypeTicket
	TypeBlocking
	TypeValue
	TypeSeal
	TypeUpdated
	TypeReleased

	TypeDelegation
	TypeDelegationRequest
	TypeRecall
	TypeRecalled
	TypeRegister
	TypeRegistrationRefused

	TypeLookup
	TypeForward
	TypeCreate
	TypeDecline
	TypeBounce
	TypeLocated
	TypeRetry
	TypeUnmastered
	TypeNotMaster
	TypeRemove
	TypeForget

	TypeOffer
	TypeAccept
	TypeReject
	TypeEntries
	TypeSealCopy
	TypeTransferEnd
	TypeCommit
	TypeCommitResult
	TypeMigrationEnd
	TypeAbort
	TypeMastered

	TypeAssign
	TypeAssignResult
	TypeCollect
	TypeExpediteRebuild
	TypeExpediteCollection
	TypeKeyRequest
	TypeCollectEnd
	TypeRebuilt
	TypeReportRequest
	TypeReportEnd
	TypeReport
	TypeReserve
	TypeReserved

	TypeInquiry
	TypeSuperseded
	TypeClaim
	TypeClaimed
	TypeReplay
	TypeAdopted

	TypeCopyRequest
	TypeCopyEnd
	TypeEntryCopy
	TypeEntryUpdate
	TypeEntryRemoval
	TypeBypass
	TypeCopyCheck

	TypeQuery
	TypeQueryMaster
	TypeQueryEntry
	TypeQueryEnd
	TypeDescribe
	TypeDescription

	TypeProbeWaiter
	TypeProbeHolder

	TypeLoad
	TypeRebalanceRequest
	TypeFlush
	TypeLoanRequest
	TypeLoan

	TypeSavedSeal
	TypeValueBackup
	TypeEarlyUser

	TypeCount
)

// Reference names one mastership of one group. Groups with equal hashes have the
// same directory, which never repeats a generation, so a Reference is exact.
type Reference struct {
	Hash       uint32
	Generation uint64
}

func (r *Reference) code(c *Coder) {
	code32(c, &r.Hash)
	code64(c, &r.Generation)
}

// LockAddress names a lock between its node and the master of its group.
type LockAddress struct {
	Reference
	LockID uint32
}

func (a *LockAddress) code(c *Coder) {
	a.Reference.code(c)
	code32(c, &a.LockID)
}

// Load reports a server's load. It travels with other traffic, or alone while the sender uses its memory reserve.
type Load struct {
	UsedKiB, MasteredKiB uint32
	// MasterRate is the number of operations that the sender serves in a second.
	MasterRate uint32
	// WorkerCapacity is the number of workers among which the sender divides the memory of its links.
	WorkerCapacity uint16
}

// Code implements Message.
func (m Load) Code(c *Coder) Load {
	c.begin(TypeLoad)
	code32(c, &m.UsedKiB)
	code32(c, &m.MasteredKiB)
	code32(c, &m.MasterRate)
	code16(c, &m.WorkerCapacity)
	return m
}

// Flush asks the receiver to acknowledge the link's input without delay.
type Flush struct{}

// Code implements Message.
func (m Flush) Code(c *Coder) Flush {
	c.begin(TypeFlush)
	return m
}
