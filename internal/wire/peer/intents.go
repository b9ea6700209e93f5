package peer

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// Intent names a kind of use of a group. A request writes if it is for a mode above PR or for the seal, or if it may wait.
// Byte ranges count for none.
type Intent uint8

// The intents.
const (
	DomainWrites Intent = iota // the writes of the users in the master's failure domain
	DomainLocks                // all locks and requests of those users
	AnyWrites                  // the writes of all users
	IntentCount
)

// Intents is the content of a claim. Package intent has its rules.
type Intents struct {
	// Slots has, for each intent, the slots outside which there is no such use.
	Slots [IntentCount]Slots
	// The domain consists of Master and, unless Rack is zero, of the members whose rack has that hash.
	Rack   uint32
	Master view.MemberID
}

// AllIntents returns the claim that bounds nobody.
func AllIntents() Intents {
	return Intents{Slots: [IntentCount]Slots{AllSlots(), AllSlots(), AllSlots()}}
}

// code omits the content of a full or empty set.
func (i *Intents) code(c *Coder) {
	code32(c, &i.Rack)
	code16(c, &i.Master)
	for index := range i.Slots {
		slots := &i.Slots[index]
		isFull, isEmpty := *slots == AllSlots(), *slots == Slots{}
		if codeFlags(c, &isFull, &isEmpty); isFull {
			*slots = AllSlots()
		} else if !isEmpty {
			slots.code(c)
		}
	}
}
