package workload

import (
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// In each launchPeriod, every node starts a job within launchSpread after
	// launchDelay, and loads it for launchDuration. The delay is the default warm-up.
	launchPeriod   = 10 * time.Second
	launchDelay    = 2 * time.Second
	launchSpread   = time.Second
	launchDuration = 3 * time.Second
	// launchRateFactor and quietRateFactor scale Spec.Rate during and between the launches.
	launchRateFactor = 3
	quietRateFactor  = 0.1

	// A job searches launchDirectoryCount directories, the first in two of three lookups.
	launchDirectoryCount = 8
	// A job reads jobAssetCount sets of maxAssetLength files. Every second set is new with each job.
	jobAssetCount = 64
)

// launchMix makes half of the requests lookups, and about one in 20,000 a publication.
var launchMix = activityMix{
	SearchDirectory: 25, ReadJobAsset: 60, Playback: 12, WriteFrame: 2.9975, PublishJobAsset: 0.0025,
}

// isLaunching reports whether the node loads a job when the traffic has run for elapsed. A saturating node always does.
func (g *Generator) isLaunching(elapsed time.Duration) bool {
	if g.Scenario != JobLaunch {
		return false
	}
	job := uint64(elapsed / launchPeriod)
	start := launchDelay + time.Duration(mixBits(mixBits(g.Seed+job)+uint64(g.node))%uint64(launchSpread))
	return g.Rate == 0 || start <= elapsed%launchPeriod && elapsed%launchPeriod < start+launchDuration
}

// generateLaunchInterval draws arrivals at the rate of a launch, and thins them between the launches.
func (g *Generator) generateLaunchInterval(elapsed time.Duration) (interval time.Duration) {
	launchShare, quietShare := launchRateFactor*g.launchShares.total, quietRateFactor*g.shares.total
	for {
		interval += g.generateExponentialInterval(launchShare)
		if g.isLaunching(elapsed+interval) || g.random.Float64()*launchShare < quietShare {
			return interval
		}
	}
}

func (g *Generator) chooseJobDirectory() File {
	if g.random.IntN(3) < 2 {
		return makeFile(launchSequences, directoryFrame)
	}
	return makeFile(launchSequences+1+g.random.IntN(launchDirectoryCount-1), directoryFrame)
}

func (g *Generator) chooseJobAsset(elapsed time.Duration) File {
	sequence := g.chooseZipfIndex(jobAssetCount)
	if sequence%2 == 1 {
		sequence += int(elapsed/launchPeriod) * jobAssetCount
	}
	return makeFile(launchSequences+sequence, g.random.IntN(maxAssetLength))
}

// fillLaunch completes a task of one of the activities of a launch.
func (g *Generator) fillLaunch(task *Task, elapsed time.Duration) {
	task.Hold = g.generateHold(time.Millisecond)
	switch {
	case task.Activity == SearchDirectory:
		task.File, task.Modes = g.chooseJobDirectory(), SelectKind(resource.Meta, resource.PR)
	case task.Activity == ReadJobAsset:
		task.File = g.chooseJobAsset(elapsed)
	case g.random.IntN(4) == 0:
		task.File, task.Modes = g.chooseJobDirectory(), SelectKind(resource.Meta, resource.EX)
	default:
		task.File, task.Modes = g.chooseJobAsset(elapsed), SelectKind(resource.Write, resource.EX)
	}
}
