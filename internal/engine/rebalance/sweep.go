package rebalance

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/store"
)

// The sweep visits the master's groups in turn while the node sheds. It is slow unless it finds what the node needs.

const (
	// In each interval the sweep searches searchBuckets for something to shed, or
	// urgentSearchBuckets if a client waits for that. Each find pays for bucketsPerFind more.
	searchBuckets       = 2048
	urgentSearchBuckets = 64 << 10
	bucketsPerFind      = 64
	// Up to two passes show that the preferred groups do not suffice, and a third takes others.
	searchPassCount = 3
	// coldTime is the time without a request after which no client is taken to wait.
	coldTime = 4 * time.Second
)

type sweepState struct {
	scan store.Scan
	// bucketBudget is the number of buckets left to visit in this interval.
	bucketBudget int
}

func (r *Rebalancer) renewSearchBudget() {
	bucketCount, isActive := searchBuckets, r.Now-r.Activity.LastActiveAt <= coldTime
	if r.IsDraining || r.Memory.RecentRefusals >= 1 || isActive && r.isCloseToRefusal(backpressurePercent) {
		bucketCount = urgentSearchBuckets
	}
	r.sweep.bucketBudget = min(bucketCount, searchPassCount*(r.Groups.CountBuckets()/r.Groups.GetSparseness()+store.ScanBucketCount))
}

// CanSweep reports whether Sweep has work.
func (r *Rebalancer) CanSweep() bool { return r.sweep.bucketBudget > 0 && r.canShed() }

// Sweep visits groups while the work budget lasts.
func (r *Rebalancer) Sweep() {
	for sweep := &r.sweep; r.CanSweep() && r.Cells.HasWorkBudget(); {
		sweep.bucketBudget -= store.ScanBucketCount
		groups, isLast := r.Groups.ListNext(&sweep.scan, store.PartCopy)
		for _, groupCell := range groups {
			cell := r.Groups.Get(groupCell).Copy
			if cell != 0 && r.master.GetCopy(cell).State == master.Active && r.considerShedding(cell) {
				sweep.bucketBudget = min(sweep.bucketBudget+bucketsPerFind, urgentSearchBuckets)
			}
		}
		if isLast {
			r.shedding.endPass()
		}
	}
}
