package load

import (
	"context"
	"errors"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
)

const (
	// LocationSuffix ends a log of Location values.
	LocationSuffix = ".locations"
	// DelayThreshold is the wait above which a request counts as delayed.
	DelayThreshold = 200 * time.Millisecond
	// LongDelayThreshold is the wait above which a delay counts as long.
	LongDelayThreshold = 1500 * time.Millisecond

	// locationInterval is the time between two searches for requests that are about to reach a threshold.
	locationInterval = DelayThreshold / 4
)

// Location is where the load process's node located a file at a time when a request for it was waiting.
type Location struct {
	Time time.Duration `json:"time_ns"`
	Node uint32        `json:"node"`
	File workload.File `json:"file"`
	loftlock.Location
}

// listDelayedFiles returns the files of the requests that have come close to a threshold since the last call.
func (d *driver) listDelayedFiles() map[workload.File]bool {
	d.Lock()
	defer d.Unlock()
	thresholds, files := [...]time.Duration{DelayThreshold, LongDelayThreshold}, make(map[workload.File]bool)
	horizon := d.clock.Now() + 2*locationInterval
	for _, current := range d.jobs {
		if current.requestTime != 0 && current.Activity.IsTraffic() && current.locationCount < len(thresholds) &&
			horizon-current.requestTime > thresholds[current.locationCount] {
			current.locationCount++
			files[current.File] = true
		}
	}
	return files
}

// recordLocations logs the locations of delayed requests, unless the daemon is too old to report them.
func (n *nodeLoad) recordLocations(ctx context.Context) {
	for Sleep(ctx, locationInterval) == nil {
		for file := range n.driver.listDelayedFiles() {
			target := loftlock.Resource{Name: string(n.options.Names.AppendName(nil, file))}
			location, err := n.client.GetLocation(ctx, target)
			if errors.Is(err, loftlock.ErrInvalid) {
				return
			}
			if err == nil {
				n.locations.Append(Location{n.clock.Now(), n.client.Node(), file, location})
			}
		}
	}
}
