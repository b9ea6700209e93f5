package main

import (
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// shotSettleTime is the time that a hot shot has to become local.
	shotSettleTime = time.Second
	// lookupSteps is the latency of a first use, which passes through the directory.
	lookupSteps = 3
)

// grantCounts counts grants, and those of them whose master was the requesting node.
type grantCounts struct{ totalCount, localCount int }

func (g *grantCounts) add(path wire.Path) {
	g.totalCount++
	if path&wire.PathRemote == 0 {
		g.localCount++
	}
}

func (g *grantCounts) getLocality() float64 { return float64(g.localCount) / float64(g.totalCount) }

// trafficCounts describes the cluster's traffic since it was last reset.
type trafficCounts struct {
	packetCount, peerBytes int
	// shotGrants counts only from shotSettleTime after each move of a hot shot.
	grants, shotGrants grantCounts
	// slowCount counts the acquires without a conflict that took more than lookupSteps.
	slowCount int
}

func (t *trafficCounts) getPacketsPerGrant() float64 {
	return float64(t.packetCount) / float64(t.grants.totalCount)
}

func (t *trafficCounts) getSlowFraction() float64 {
	return float64(t.slowCount) / float64(t.grants.totalCount)
}

func (t *trafficCounts) format() string {
	return fmt.Sprintf("%d packets, %.3f a grant, %.1f%% of the grants local, %.2f%% slower than a lookup",
		t.packetCount, t.getPacketsPerGrant(), 100*t.grants.getLocality(), 100*t.getSlowFraction())
}

func (n *node) countGrant(current *job, path wire.Path) {
	n.counts.grants.add(path)
	if !current.isConverted && path&wire.PathQueued == 0 && n.now-current.startedAt > lookupSteps*stepTime {
		n.counts.slowCount++
	}
	if current.Activity != workload.EditShot {
		return
	}
	// The shot of the first turn has not moved.
	elapsed := n.now - n.trafficStart
	if start, _ := n.GetShotSchedule(int(n.id) - 1).GetTurn(elapsed); start > 0 && elapsed-start >= shotSettleTime {
		n.counts.shotGrants.add(path)
	}
}
