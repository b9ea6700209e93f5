package main

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock"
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
