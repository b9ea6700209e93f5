package replicated

import (
	"reflect"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

func newTestState() *State {
	return &State{
		Header:  Header{Version: 4, Epoch: 7, VoterCount: 1, Voters: []Voter{{Peer: Peer{Node: 1, Address: "a"}, ID: 1}}},
		Members: []Record{newTestRecord(1), newTestRecord(3)},
		Shards:  ShardTable{{Owner: 1, Epoch: 7}, {Owner: 3, Epoch: 7}},
	}
}

func newTestRecord(node uint32) Record {
	return Record{Member: view.Member{ID: view.MemberID(node), Node: node, Incarnation: uint64(node)}}
}

// newTestChange fences node 3, and admits node 2 with its shard.
func newTestChange() *Change {
	change := &Change{
		Header: newTestState().Header, Members: []Record{newTestRecord(2)}, Moves: [][2]uint16{{1, 2}},
		Departures: []Departure{{ID: 3, Node: 3, Incarnation: 3, Epoch: 8, Version: 5, Cause: "silence"}},
	}
	change.Members[0].JoinVersion = 5
	change.Version, change.Epoch = 5, 8
	return change
}

func TestApplyChangeReturnsANewState(t *testing.T) {
	previous := newTestState()
	next, err := previous.ApplyChange(newTestChange())
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(previous, newTestState()) {
		t.Errorf("the previous state became %+v", previous)
	}
	if next.FindNode(3) != nil || next.FindMember(2) == nil || next.Shards[1] != (view.Shard{Owner: 2, Epoch: 8}) {
		t.Errorf("state = %+v, expected node 2 in place of node 3", next)
	}
	events := next.ListEvents(previous.Version + 1)
	if len(events) != 2 || events[0].Type != EventFenced || events[1].Type != EventJoined {
		t.Errorf("events = %+v, expected a fence and then a join", events)
	}
	if decoded, err := codec.DecodeJSON[State](codec.EncodeJSON(next)); err != nil || !reflect.DeepEqual(decoded, next) {
		t.Errorf("a round trip gave %+v and the error %v", decoded, err)
	}
}

func TestInconsistentChangeIsRejected(t *testing.T) {
	for expected, modify := range map[string]func(*Change){
		"version 6, epoch 8 does not follow": func(c *Change) { c.Version++ },
		"version 5, epoch 6 does not follow": func(c *Change) { c.Epoch = 6 },
		"moves shard 2 of 2":                 func(c *Change) { c.Moves[0][0] = 2 },
		"owner 3 of shard 1 is not a member": func(c *Change) { c.Moves = nil },
		"listed twice":                       func(c *Change) { c.Voters = append(c.Voters, c.Voters[0]) },
	} {
		change := newTestChange()
		modify(change)
		next, err := newTestState().ApplyChange(change)
		if err == nil {
			err = next.Validate()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}
