package main

import (
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/link"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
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
	// migrationPacketCount counts the packets that have a message of a migration.
	migrationPacketCount int
	// shotGrants counts only from shotSettleTime after each move of a hot shot, and reuseGrants from each file's second use.
	grants, shotGrants, reuseGrants grantCounts
	// slowCount counts the acquires without a conflict that took more than lookupSteps.
	slowCount int
}

// addPackets counts packetCount packets that together hold the whole frames in data.
func (t *trafficCounts) addPackets(packetCount int, data []byte) {
	t.packetCount += packetCount
	t.peerBytes += len(data)
	for len(data) > 0 {
		var messages []byte
		for messages, data = link.SplitFrame(data); len(messages) > 0; messages = messages[peer.FindMessageEnd(messages):] {
			if messageType := peer.Type(messages[0]); messageType >= peer.TypeOffer && messageType <= peer.TypeMastered {
				t.migrationPacketCount += packetCount
				return
			}
		}
	}
}

func (t *trafficCounts) getMigrationFraction() float64 {
	return float64(t.migrationPacketCount) / float64(t.packetCount)
}

func (t *trafficCounts) getPacketsPerGrant() float64 {
	return float64(t.packetCount) / float64(t.grants.totalCount)
}

func (t *trafficCounts) getSlowFraction() float64 {
	return float64(t.slowCount) / float64(t.grants.totalCount)
}

func (t *trafficCounts) format() string {
	return fmt.Sprintf("%d packets, %.3f a grant, %.1f%% for migration, %.1f%% of the grants local, %.2f%% slower than a lookup",
		t.packetCount, t.getPacketsPerGrant(), 100*t.getMigrationFraction(), 100*t.grants.getLocality(), 100*t.getSlowFraction())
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
	start, _ := n.GetShotSchedule(int(n.id) - 1).GetTurn(elapsed)
	if start <= 0 {
		return
	}
	if elapsed-start >= shotSettleTime {
		n.counts.shotGrants.add(path)
	}
	if first := n.shotUses[current.File]; first == nil || first.startedAt < n.trafficStart+start {
		n.shotUses[current.File] = current
	} else if first != current {
		n.counts.reuseGrants.add(path)
	}
}
