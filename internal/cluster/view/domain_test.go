package view

import (
	"slices"
	"testing"
)

func TestComputeDomains(t *testing.T) {
	servers := []Member{{ID: 1, Rack: "a"}, {ID: 2, Rack: "a"}, {ID: 3, Rack: "a", Site: "cloud"}, {ID: 4}, {ID: 5}, {ID: 6, Rack: "a"}}
	if domains, expected := ComputeDomains(servers), []MemberID{1, 1, 3, 4, 5, 1}; !slices.Equal(domains, expected) {
		t.Errorf("the domains are %v, expected %v", domains, expected)
	}
	if domains, expected := ComputeDomains(servers[:2]), []MemberID{1, 2}; !slices.Equal(domains, expected) {
		t.Errorf("the domains of a single rack are %v, expected %v", domains, expected)
	}
}

func TestShardsStayInThePrimarySite(t *testing.T) {
	servers := newMembers(3)
	servers[0].Site, servers[1].Site = "cloud", "cloud"
	shards := AssignShards(make([]Shard, 8), servers[:2], nil, 1)
	if _, gained := countMoves(make([]Shard, 8), shards); gained[1] != 4 || gained[2] != 4 {
		t.Errorf("without a server in the primary site, the shard counts are %v, expected 4 each", gained)
	}
	if _, gained := countMoves(shards, AssignShards(shards, servers, nil, 2)); gained[3] != len(shards) {
		t.Errorf("the server in the primary site has gained %d of %d shards", gained[3], len(shards))
	}
}
