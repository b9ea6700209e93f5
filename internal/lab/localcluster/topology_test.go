package localcluster

import (
	"slices"
	"strings"
	"testing"
)

func TestVotersAreSpreadOverRacks(t *testing.T) {
	for topology, expected := range map[Topology][]int{
		{NodeCount: 2}:                                      {1},
		{NodeCount: 8}:                                      {1, 2, 3, 4, 5},
		{NodeCount: 8, WorkerCount: 5}:                      {1, 2, 3},
		{NodeCount: 6, RackCount: 3}:                        {1, 3, 5},
		{NodeCount: 16, WorkerCount: 4, RackCount: 4}:       {1, 2, 4, 7, 10},
		{NodeCount: 2000, WorkerCount: 1600, RackCount: 10}: {1, 41, 81, 121, 161},
	} {
		if voters := topology.ListVoters(); !slices.Equal(voters, expected) {
			t.Errorf("%+v has the voters %v, expected %v", topology, voters, expected)
		}
	}
}

func TestNodesAreAssignedToRacksAndHosts(t *testing.T) {
	topology := Topology{NodeCount: 10, WorkerCount: 3, RackCount: 3}
	hosts := Hosts{Servers: []string{"a", "b"}, Workers: []string{"b", "c"}}
	var racks []int
	var names strings.Builder
	for number := 1; number <= topology.NodeCount; number++ {
		racks = append(racks, topology.GetRack(number))
		names.WriteString(hosts.GetHost(topology, number))
	}
	if expected := []int{1, 1, 1, 2, 2, 3, 3, 0, 0, 0}; !slices.Equal(racks, expected) || names.String() != "aaaabbbbbc" {
		t.Errorf("the racks are %v and the hosts %s, expected %v and aaaabbbbbc", racks, &names, expected)
	}
}

func TestStartRejectsBadTopology(t *testing.T) {
	hosts := Hosts{Servers: []string{"127.0.0.1"}, Local: "127.0.0.1", FirstPort: 8000, KeyFile: "key"}
	for expected, changeOptions := range map[string]func(*Options){
		"worker count 3 is outside 0 to 2": func(o *Options) { o.WorkerCount = 3 },
		"rack count 3 is outside 0 to 2":   func(o *Options) { o.WorkerCount, o.RackCount = 1, 3 },
		"there are 0 worker hosts":         func(o *Options) { o.Hosts, o.WorkerCount = hosts, 1 },
		`host "other" is neither`:          func(o *Options) { o.Hosts = hosts; o.Hosts.Local = "other" },
		"the ports 65534 to 65536":         func(o *Options) { o.Hosts = hosts; o.Hosts.FirstPort = 65534 },
		"needs a key file":                 func(o *Options) { o.Hosts = hosts; o.Hosts.KeyFile = "" },
		"use the fence method lease":       func(o *Options) { o.Hosts, o.FenceMethod = hosts, "agent" },
	} {
		options := Options{Directory: t.TempDir(), NodeCount: 3}
		changeOptions(&options)
		if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Start = %v, expected %q", err, expected)
		}
	}
}
