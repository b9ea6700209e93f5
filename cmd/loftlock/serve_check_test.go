package main

import (
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
)

func TestCheckCountsConnectionsThatAreNotYetCharged(t *testing.T) {
	nodes := make([]loftlock.NodeStatus, 500)
	reserveBytes := placement.ComputeConnectionReserve(len(nodes))
	for index := range nodes {
		nodes[index].Role, nodes[index].Engine = loftlock.RoleWorker, new(loftlock.EngineStatistics)
	}
	for index, bufferBytes := range []int64{1000, 3000, reserveBytes + 1} {
		nodes[index].Role, nodes[index].Engine.BufferBytes = loftlock.RoleServer, bufferBytes
	}
	if ownBytes, totalBytes := countConnectionGrowth(nodes, &nodes[0]); ownBytes != reserveBytes-1000 || totalBytes != 2*reserveBytes-4000 {
		t.Errorf("the growth is %d bytes of %d, expected %d of %d", ownBytes, totalBytes, reserveBytes-1000, 2*reserveBytes-4000)
	}
}

func TestCheckRefusesNewRoleAndDuplicateName(t *testing.T) {
	nodes := []loftlock.NodeStatus{{Node: 1, Name: "a", Role: loftlock.RoleServer}, {Node: 2, Name: "a"}, {Node: 3, Name: "b"}}
	for _, test := range []struct {
		settings config.Config
		expected string
	}{
		{config.Config{Name: "a"}, ""},
		{config.Config{Name: "c"}, ""},
		{config.Config{Name: "B"}, "node 3 has too"},
		{config.Config{Name: "a", Role: view.RoleWorker}, "before you change role"},
	} {
		err := checkAdmission(&test.settings, config.Keyring{{}}, nodes, &nodes[0])
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("name %q and role %v: error = %v, expected %q", test.settings.Name, test.settings.Role, err, test.expected)
		}
	}
}

func TestCheckRefusesKeyTwoRoundsFromAMember(t *testing.T) {
	oldKey, newKey := config.Key{1}, config.Key{2}
	rounds := []config.Keyring{{oldKey}, {oldKey, newKey}, {newKey, oldKey}, {newKey}}
	listAdjacentRounds := func(round int) []int { return []int{max(round-1, 0), round, min(round+1, len(rounds)-1)} }
	for runningRound := range rounds {
		for _, memberRound := range listAdjacentRounds(runningRound) {
			nodes := []loftlock.NodeStatus{{Node: 1, KeyIDs: rounds[runningRound].FormatIDs()}, {Node: 2, KeyIDs: rounds[memberRound].FormatIDs()}}
			for _, nextRound := range listAdjacentRounds(runningRound) {
				err := checkAdmission(&config.Config{}, rounds[nextRound], nodes, &nodes[0])
				if isFailureExpected := max(nextRound-memberRound, memberRound-nextRound) == 2; (err != nil) != isFailureExpected {
					t.Errorf("round %d after %d beside a member in %d: error = %v; expected one: %t", nextRound, runningRound, memberRound, err, isFailureExpected)
				}
			}
		}
	}
}
