package experiment

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

// Baseline names a policy against which the shipped one is compared.
type Baseline string

// The baselines.
const (
	// Static places new groups as the shipped policy does, and never moves them.
	Static Baseline = "static"
	// Hashed masters each group on its directory node and never moves it.
	Hashed Baseline = "hashed"
	// FirstUser masters each group on its first user and never moves it.
	FirstUser Baseline = "first-user"
	// MemoryBlind rebuilds each orphaned group on one of its holders, whatever that node's cap.
	MemoryBlind Baseline = "memory-blind"
	// Undamped moves a group on a node's second visit, without forecast, debt or the
	// target's balance veto, and sheds to the node whose last report is the lowest.
	Undamped Baseline = "undamped"
)

var baselineConstructors = map[Baseline]func(*placement.Standard) placement.Policy{
	Static:      func(standard *placement.Standard) placement.Policy { return static{standard} },
	Hashed:      func(standard *placement.Standard) placement.Policy { return hashed{static{standard}} },
	FirstUser:   func(standard *placement.Standard) placement.Policy { return firstUser{static{standard}} },
	MemoryBlind: func(standard *placement.Standard) placement.Policy { return &memoryBlind{Standard: standard} },
	Undamped:    func(standard *placement.Standard) placement.Policy { return undamped{standard} },
}

type static struct{ *placement.Standard }

func (static) IsRemastering() bool { return false }

type hashed struct{ static }

func (hashed) ChooseFirstMaster(use placement.FirstUse, _ time.Duration) view.MemberID {
	return use.Directory
}

type firstUser struct{ static }

func (p firstUser) ChooseFirstMaster(use placement.FirstUse, now time.Duration) view.MemberID {
	use.AcceptsMastership = use.User != 0
	return p.Standard.ChooseFirstMaster(use, now)
}

type memoryBlind struct {
	*placement.Standard
	choiceCount int
}

func (*memoryBlind) CountSpareBytes(placement.Node) int64      { return 0 }
func (*memoryBlind) PrefersRebuild(placement.Node, int64) bool { return true }
func (*memoryBlind) GetRebuildOvercommit() int64               { return 4 }

func (p *memoryBlind) ChooseRebuildTarget(
	holders []view.MemberID, bytes int64, declineCount int, now time.Duration,
) view.MemberID {
	if p.choiceCount++; declineCount == 0 && len(holders) > 0 {
		return holders[p.choiceCount%len(holders)]
	}
	return p.Standard.ChooseRebuildTarget(holders, bytes, declineCount, now)
}

type undamped struct{ *placement.Standard }

func (undamped) IsRateLimited() bool                              { return false }
func (undamped) RepaysMove(usage *placement.Usage, _ uint32) bool { return usage.CountVisits() > 1 }

func (undamped) AcceptsMigration(node placement.Node, trigger placement.Trigger, bytes, metric int64) bool {
	if trigger == placement.TriggerAffinity || trigger == placement.TriggerBalance || trigger == placement.TriggerLoad {
		trigger, metric = placement.TriggerMemory, 0 // whose veto ignores balance
	}
	return node.AcceptsMigration(trigger, bytes, metric)
}

func (p undamped) ChooseShedTarget(
	goal placement.Goal, bytes int64, source view.MemberID, now time.Duration,
) (target view.MemberID) {
	var lowestScore float64
	for member, reported := range p.Loads.EachCandidate(bytes, source, now) {
		if score := goal.ComputeScore(reported, member.CapBytes); target == 0 || score < lowestScore {
			target, lowestScore = member.ID, score
		}
	}
	return target
}
