package transport

import (
	"sync"
	"time"
)

// A handshake costs both ends and their network far more than a lease renewal. When a large cluster opens its connections
// faster than its processors or links allow, the first sign is that renewals are late. Each node then slows its dials.

const (
	// maxUnpacedMemberCount members cannot overload each other with handshakes.
	maxUnpacedMemberCount = 64
	// Each timely renewal divides the spacing of the dials by spacingDivisor, and ends it below minDialSpacing.
	spacingDivisor = 3
	minDialSpacing = 5 * time.Millisecond
)

// dialPacer spaces the starts of a node's dials by the age of its lease. It is safe for concurrent use.
type dialPacer struct {
	mutex     sync.Mutex
	isEnabled bool
	// The lease is late from lateTime on, unless that is zero. The spacing is then lateSpacing, and grows with the delay.
	lateTime             time.Time
	lateSpacing, spacing time.Duration
	lastStartTime        time.Time
}

func (p *dialPacer) setMemberCount(memberCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isEnabled = memberCount > maxUnpacedMemberCount
}

// recordRenewal records a lease that was requested age ago. It counts as late from maxAge on.
func (p *dialPacer) recordRenewal(age, maxAge time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.spacing = min(p.getSpacing(now), spacingDivisor*maxAge) / spacingDivisor; p.spacing < minDialSpacing {
		p.spacing = 0
	}
	p.lateTime, p.lateSpacing = now.Add(maxAge-age), maxAge
}

// getSpacing requires p.mutex.
func (p *dialPacer) getSpacing(now time.Time) time.Duration {
	switch {
	case !p.isEnabled:
		return 0
	case !p.lateTime.IsZero() && !now.Before(p.lateTime):
		return p.lateSpacing + 2*now.Sub(p.lateTime)
	}
	return p.spacing
}

func (p *dialPacer) isSlowing() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getSpacing(time.Now()) > 0
}

// takeStart returns zero if a dial may start now, and otherwise the remaining wait at the present spacing.
func (p *dialPacer) takeStart() (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if delay = max(0, p.lastStartTime.Add(p.getSpacing(now)).Sub(now)); delay == 0 {
		p.lastStartTime = now
	}
	return delay
}
