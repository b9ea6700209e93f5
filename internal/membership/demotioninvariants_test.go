package membership

import (
	"cmp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// demotionCounts counts committed views.
type demotionCounts struct {
	demotionCount int
	// handoverViewCount includes promotions, and the views that return an unstable member's shards, unless the members change.
	handoverViewCount uint32
}

// checkServiceLease requires that no view that p has not seen demotes it during a new service lease.
func (c *invariantChecker) checkServiceLease(p *simProcess, output *Output) {
	if output.ServiceLease == nil || *output.ServiceLease <= c.readClock(p.host) {
		return
	}
	known := cmp.Or(output.View, p.view).FindNode(p.host.node)
	if known.IsDemoted() {
		c.failf("node %d accepted a service lease while its view demotes it", p.host.node)
	}
	if c.latest == nil {
		return
	}
	if member := c.latest.FindNode(p.host.node); member != nil && member.Incarnation == p.incarnation && member.DemotedEpoch > known.PromotedEpoch {
		c.failf("node %d accepted a service lease and does not know of its demotion in epoch %d", p.host.node, member.DemotedEpoch)
	}
}

// checkDemotions checks what the engine expects of demotions and promotions.
func (c *invariantChecker) checkDemotions(previous, applied *replicated.State) {
	if applied.Version != previous.Version+1 || applied.Epoch == previous.Epoch {
		return
	}
	isHandover := false
	hasStableOwner := slices.ContainsFunc(applied.Members, func(member replicated.Record) bool {
		return member.Stage == replicated.StageAlive && !member.Draining && !member.IsDemoted() && !member.IsUnstable()
	})
	for index := range applied.Members {
		member := &applied.Members[index]
		switch old := previous.FindMember(member.ID); {
		case member.DemotedEpoch == applied.Epoch:
			c.checkDemotion(previous, applied, member)
			isHandover = true
		case member.PromotedEpoch == applied.Epoch:
			isHandover = true
		case old == nil:
		case old.DemotedEpoch != member.DemotedEpoch || old.PromotedEpoch != member.PromotedEpoch:
			c.failf("epoch %d changes node %d from %+v to %+v", applied.Epoch, member.Node, old.Member, member.Member)
		case old.IsUnstable() && !member.IsUnstable():
			isHandover = true
		}
	}
	if isHandover && slices.EqualFunc(previous.Members, applied.Members, func(a, b replicated.Record) bool { return a.ID == b.ID }) {
		c.handoverViewCount++
	}
	for index, shard := range applied.Shards {
		owner := applied.FindMember(shard.Owner)
		if owner != nil && (owner.IsDemoted() || hasStableOwner && shard.Owner != previous.Shards[index].Owner &&
			(owner.IsUnstable() || owner.Draining || owner.Stage != replicated.StageAlive)) {
			c.failf("epoch %d gives shard %d to %+v", applied.Epoch, index, *owner)
		}
	}
}

func (c *invariantChecker) checkDemotion(previous, applied *replicated.State, demoted *replicated.Record) {
	c.demotionCount++
	if p := c.processes[demoted.Incarnation]; p.serviceDeadline > c.readClock(p.host) {
		c.failf("node %d was demoted %v before the end of its service lease", demoted.Node, p.serviceDeadline-c.readClock(p.host))
	}
	expected := replicated.ListViewMembers(previous.Members)
	isDemotedNow := func(id view.MemberID) bool {
		member := applied.FindMember(id)
		return member != nil && member.DemotedEpoch == applied.Epoch
	}
	for index := range expected {
		if member := &expected[index]; isDemotedNow(member.ID) && !member.IsDemoted() {
			member.DemotedEpoch = applied.Epoch
		}
	}
	if actual := replicated.ListViewMembers(applied.Members); !slices.Equal(actual, expected) {
		c.failf("the demotion of node %d has the members %+v, expected %+v", demoted.Node, actual, expected)
	}
	if len(expected) < 3 || !slices.ContainsFunc(expected, func(member view.Member) bool { return !member.IsDemoted() }) {
		c.failf("a demotion leaves the members %+v, expected at least three, with one in service", expected)
	}
	for index, shard := range applied.Shards {
		if old := previous.Shards[index]; (shard != old) != isDemotedNow(old.Owner) {
			c.failf("the demotion of member %d takes shard %d from %+v to %+v", demoted.ID, index, old, shard)
		}
	}
}
