package daemon

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// relayTimeout lets a relay report its slow members before the listing times out.
const relayTimeout = coordinatorTimeout - time.Second

// relayPart is the members that one server asks for their locks.
type relayPart struct {
	relay   view.Member
	members []view.Member
}

// divideAmongRelays returns about as many parts as each has members, with random responsive servers other than
// node self as their relays. It returns nil for at most maxDirectCount members, or without such a server.
func divideAmongRelays(members []view.Member, self uint32, maxDirectCount int) (parts []relayPart) {
	if len(members) <= maxDirectCount {
		return nil
	}
	relays := slices.DeleteFunc(slices.Clone(members), func(member view.Member) bool {
		return member.IsWorker() || member.IsDemoted() || member.Node == self
	})
	partCount := min(len(relays), int(math.Sqrt(float64(len(members)))), maxConcurrentQueryCount)
	for _, index := range rand.Perm(len(relays))[:partCount] {
		parts = append(parts, relayPart{relay: relays[index]})
	}
	// Members that fail together have consecutive positions, so each part gets few of them.
	for index := 0; partCount > 0 && index < len(members); index++ {
		parts[index%partCount].members = append(parts[index%partCount].members, members[index])
	}
	return parts
}

// mergeRelayedLocks asks the relay of each part, or the part's members if the relay gives no answer.
func (l *lister) mergeRelayedLocks(ctx context.Context, merge *lockMerge, parts []relayPart, filter *wire.LockFilter) {
	unanswered := make([][]view.Member, len(parts))
	forEachConcurrently(len(parts), func(index int) {
		part := &parts[index]
		request := remoteListing{Incarnation: part.relay.Incarnation, Filter: *filter, Members: part.members}
		if hasMerged, err := l.mergeRemoteLocks(ctx, merge, &part.relay, request); !hasMerged {
			unanswered[index] = part.members
		} else if err != nil {
			merge.addFailure(ctx, err, part.members...)
		}
	})
	l.mergeLocks(ctx, merge, slices.Concat(unanswered...), filter)
}

// relayListing calls sendAnswer with the merged locks of request.Members, unless ctx ends first.
func (l *lister) relayListing(
	ctx context.Context, request *remoteListing, sendAnswer func(listingHeader, []*wire.ListedLock),
) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	select {
	case l.relaySlots <- struct{}{}:
		defer func() { <-l.relaySlots }()
	case <-ctx.Done():
		return
	}
	merge := &lockMerge{selection: lockSelection{limit: request.Filter.Limit}}
	l.mergeLocks(ctx, merge, request.Members, &request.Filter)
	sendAnswer(listingHeader{MatchCount: merge.selection.matchCount, SilentNodes: merge.silentNodes, View: merge.latestView}, merge.selection.sortLocks())
}
