package daemon

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// makeMembers returns nodes 1 to count, of which those above serverCount are workers.
func makeMembers(count, serverCount int) (members []view.Member) {
	for node := 1; node <= count; node++ {
		if members = append(members, view.Member{Node: uint32(node)}); node > serverCount {
			members[node-1].Role = view.RoleWorker
		}
	}
	return members
}

func TestRelaysAreResponsiveServersThatCoverEachMemberOnce(t *testing.T) {
	for _, test := range []struct{ count, serverCount, partCount int }{{128, 128, 0}, {2000, 400, 44}, {4096, 4096, 48}, {500, 5, 3}, {500, 2, 0}} {
		members := makeMembers(test.count, test.serverCount)
		members[1].DemotedEpoch = 1
		parts := divideAmongRelays(members, 1, maxQueriedCount)
		var covered []view.Member
		for _, part := range parts {
			if covered = append(covered, part.members...); part.relay.Node <= 2 || part.relay.IsWorker() || len(part.members) > 1+test.count/len(parts) {
				t.Errorf("%+v: node %d relays for %d members", test, part.relay.Node, len(part.members))
			}
		}
		slices.SortFunc(covered, func(first, second view.Member) int { return int(first.Node) - int(second.Node) })
		if len(parts) != test.partCount || len(parts) > 0 && !slices.Equal(covered, members) {
			t.Errorf("%+v: %d parts cover %d members", test, len(parts), len(covered))
		}
	}
}

func TestRelayedListingHasEachLockOnceAndNamesSilentNodes(t *testing.T) {
	nodes := startDaemons(t, createConfigs(t, 3))
	var members []view.Member
	for index, node := range nodes {
		connectClient(t, node).acquireLock(fmt.Sprint("held-by-", index+1))
		members = append(members, view.Member{Node: node.config.Node, Address: node.config.Address, Incarnation: node.incarnation})
	}
	stopped := view.Member{Node: 4, Address: reserveAddress(t)}
	demoted := view.Member{Node: 5, Address: members[0].Address, Incarnation: members[0].Incarnation, Role: view.RoleWorker, DemotedEpoch: 1}
	parts := []relayPart{{members[1], []view.Member{members[0], members[1], stopped, demoted}}, {stopped, members[2:]}}
	merge := &lockMerge{selection: lockSelection{limit: 10}}
	nodes[0].lister.mergeRelayedLocks(t.Context(), merge, parts, &wire.LockFilter{Limit: 10})
	var actual []string
	for _, lock := range merge.selection.sortLocks() {
		actual = append(actual, fmt.Sprintf("%s@%d", lock.Name, lock.Node))
	}
	for _, silent := range merge.silentNodes {
		actual = append(actual, fmt.Sprint("silent@", silent.Node))
	}
	slices.Sort(actual)
	expected := []string{"held-by-1@1", "held-by-2@2", "held-by-3@3", "silent@4", "silent@5"}
	if !slices.Equal(actual, expected) || merge.selection.matchCount != 3 {
		t.Errorf("the listing has %v and %d matches, expected %v and 3", actual, merge.selection.matchCount, expected)
	}
}

func TestListingFromOutdatedViewAsksLaterMembers(t *testing.T) {
	nodes := startDaemons(t, createConfigs(t, 3))
	for index, node := range nodes {
		connectClient(t, node).acquireLock(fmt.Sprint("held-by-", index+1))
	}
	known := []view.Member{{Node: nodes[1].config.Node, Address: nodes[1].config.Address, Incarnation: nodes[1].incarnation}}
	listing, err := nodes[0].lister.collectListing(t.Context(), known, &viewPosition{}, &wire.LockFilter{Limit: 10})
	if err != nil || len(listing.Locks) != 3 || len(listing.SilentNodes) > 0 {
		t.Errorf("the listing is %+v with error %v: expected the locks of 3 nodes", listing, err)
	}
}

func TestSearchForHardLinksFindsNoLockOfDepartedNode(t *testing.T) {
	family := [][]byte{[]byte("path/")}
	var listing wire.LockListing
	connectClient(t, startDaemons(t, createConfigs(t, 1))[0]).callAdmin(
		wire.AdminRequest{Command: wire.AdminList, Node: 9, Filter: &wire.LockFilter{Directories: family, KnownDirectories: family}}, &listing)
	if len(listing.Locks)+len(listing.SilentNodes)+listing.OmittedCount > 0 {
		t.Errorf("the listing is %+v: expected an empty one", listing)
	}
}
