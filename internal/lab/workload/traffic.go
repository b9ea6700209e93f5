package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Activity says why a node asks for a lock.
type Activity uint8

// The activities of the traffic, those of the load process itself, and those of locality.go.
const (
	ReadAsset       Activity = iota + 1 // reads an asset, chosen by Zipf's law
	Playback                            // reads the frames of a sequence in order
	WriteFrame                          // writes a new frame into a directory that several nodes share
	UpdateDirectory                     // takes that directory's meta lock
	EditShot                            // reads a frame of the node's hot shot, then converts to write it
	Overwrite                           // writes a file that a few nodes cache
	Publish                             // writes an asset that every node caches
	TestUnused                          // tries the open lock of a file, as before a deletion
	Bystander                           // uses a group that is pinned to a surviving node
	SearchDirectory                     // looks up a name in a directory that every node's job searches
	ReadJobAsset                        // reads a file that every node's job needs
	PublishJobAsset                     // writes such a file or directory
	Race                                // takes, converts and cancels conflicting locks
	Preload                             // takes the node's held locks
	Recache                             // takes a held lock again after its revocation
	Scan                                // takes ever more locks and releases none
	Audit                               // tests that a held lock is still in force

	OpenFile     // opens and reads a random file, with four requests
	ScanFiles    // looks up a directory from the root, and reads a few consecutive files
	WriteBatch   // writes a file of the node's current batch
	ReadBatch    // reads a file of another node's last batch
	UseOwnFile   // writes a file that mostly this node uses
	UseOtherFile // reads such a file of a random node

	WalkPath // looks up a name in an ancestor directory of another task's file

	CreateFile    // writes a new frame or log into a directory that every node's job uses
	AddEntry      // takes that directory's meta lock for a creation
	ListDirectory // lists that directory
	activityLimit
)

// IsTraffic reports whether the activity counts toward the measured load.
func (a Activity) IsTraffic() bool { return a != Preload && a != Scan && a != Audit }

// IsSerial reports whether the activity takes one of a few exclusive locks that many nodes share.
func (a Activity) IsSerial() bool {
	return a == UpdateDirectory || a == Publish || a == PublishJobAsset
}

// Task is one use of one file: lock, optionally convert, release.
type Task struct {
	File File
	// Hold is the time from each grant to the next step.
	Hold time.Duration
	// CancelAfter, if positive, is the time after which an unanswered request is canceled.
	CancelAfter time.Duration
	Activity    Activity
	Modes       Modes
	// NextMode, unless it is resource.NoMode, is the mode to which the write lock is converted.
	NextMode resource.Mode
	IsTry    bool
}

// activityMix holds a number for each activity of the traffic.
type activityMix [activityLimit]float64

// mixes gives each activity's share of the operations, in percent.
var mixes = map[Scenario]activityMix{
	Studio:      studioMix,
	Overload:    studioMix,
	JobLaunch:   studioMix,
	Stalls:      studioMix,
	RackLoss:    studioMix,
	FleetLoss:   studioMix,
	WorkerChurn: studioMix,
	HeavyMaster: {
		ReadAsset: 27, Playback: 25, WriteFrame: 14, UpdateDirectory: 4, EditShot: 20, Overwrite: 3, Publish: 2,
		TestUnused: 1, Bystander: 4,
	},
	StaleReports:  {ReadAsset: 15, Playback: 15, EditShot: 70},
	MigrationRace: {Playback: 10, EditShot: 10, Overwrite: 5, Publish: 5, Race: 70},
	WideJob:       {SearchDirectory: 35, ReadJobAsset: 65},
	SharedTree:    {OpenFile: 100},
	ShortScans:    {ScanFiles: 100},
	Handoff:       {WriteBatch: 90, ReadBatch: 10},
	OwnFiles:      {UseOwnFile: 90, UseOtherFile: 10},
}

var studioMix = activityMix{
	ReadAsset: 29, Playback: 27, WriteFrame: 14, UpdateDirectory: 4, EditShot: 20, Overwrite: 3, Publish: 2,
	TestUnused: 1,
}

const (
	// renderTeamSize nodes write into the same renderDirectoryCount directories, for renderPeriod.
	renderTeamSize       = 8
	renderDirectoryCount = 4
	renderPeriod         = 4 * time.Second
	// ShotPeriod is the time for which a node works on one hot shot.
	ShotPeriod   = 10 * time.Second
	shotTeamSize = 8

	raceFileCount  = 3
	scanFrameCount = 400
)

// taskShares holds each activity's tasks per operation, and their sum.
type taskShares struct {
	byActivity activityMix
	total      float64
}

func computeTaskShares(percentages, operationCounts activityMix) (shares taskShares) {
	for activity := ReadAsset; activity < activityLimit; activity++ {
		shares.byActivity[activity] = percentages[activity] / 100 / max(operationCounts[activity], 1)
		shares.total += shares.byActivity[activity]
	}
	return shares
}

// Generator produces one node's tasks. It is not safe for concurrent use.
type Generator struct {
	*Population
	random *rand.Rand
	// launchShares replaces shares while the node loads a job.
	shares, launchShares taskShares

	playback    Range
	frameCounts [renderDirectoryCount]int
	scanCount   int
	walk        pathWalk
	// steps holds the tasks that follow the last one, each after stepInterval.
	steps []Task
}

// NewGenerator returns the generator of population's node.
func NewGenerator(population *Population) *Generator {
	g := &Generator{Population: population, random: rand.New(rand.NewPCG(population.Seed, 1+uint64(population.node)))}
	// A revoked holder adds two operations: it releases its lock and takes it again.
	operationCounts := activityMix{
		ReadAsset: 6, Playback: 6, WriteFrame: 7, UpdateDirectory: 2, EditShot: 5, TestUnused: 1, Bystander: 2,
		Race:            2.8,
		SearchDirectory: 2, ReadJobAsset: 6, PublishJobAsset: 2,
		OpenFile: 8, ScanFiles: 4 + 3*(1+maxScanLength), WriteBatch: 2, ReadBatch: 6, UseOwnFile: 2, UseOtherFile: 2,
		Overwrite: 2 + 2*min(holdersPerResource, float64(g.NodeCount)), Publish: 2 + 2*float64(g.NodeCount),
	}
	g.shares = computeTaskShares(mixes[g.Scenario], operationCounts)
	g.launchShares = computeTaskShares(launchMix, operationCounts)
	if g.Scenario == WideJob {
		g.addWideJobShares()
	}
	return g
}

// generateFileInterval is GenerateIntervalAt without the lookups of walk.go.
func (g *Generator) generateFileInterval(elapsed time.Duration) time.Duration {
	if g.Scenario == JobLaunch {
		return g.generateLaunchInterval(elapsed)
	}
	return g.GenerateInterval()
}

// GenerateInterval returns the time to the node's next task, of a Poisson process
// at Spec.Rate. The scenario must have traffic and a positive rate.
func (g *Generator) GenerateInterval() time.Duration {
	if len(g.steps) > 0 {
		return stepInterval
	}
	return g.generateExponentialInterval(g.shares.total)
}

func (g *Generator) generateExponentialInterval(tasksPerOperation float64) time.Duration {
	return time.Duration(g.random.ExpFloat64() * float64(time.Second) / (g.Rate * g.getWeight() * tasksPerOperation))
}

func (g *Generator) generateHold(mean time.Duration) time.Duration {
	return time.Duration(min(g.random.ExpFloat64(), 5) * float64(mean))
}

func (g *Generator) chooseFrame(sequence int) File {
	return makeFile(sequence, g.random.IntN(int(g.lengths[sequence])))
}

// chooseZipfIndex returns an index below count, by Zipf's law.
func (g *Generator) chooseZipfIndex(count int) int {
	return min(int(math.Pow(float64(count+1), g.random.Float64())), count) - 1
}

func (g *Generator) chooseRenderedSequence() int {
	return g.firstRendered + g.random.IntN(len(g.lengths)-g.firstRendered)
}

func (g *Generator) chooseActivity(elapsed time.Duration) Activity {
	shares := &g.shares
	if g.isLaunching(elapsed) {
		shares = &g.launchShares
	}
	remainder := g.random.Float64() * shares.total
	for activity := activityLimit - 1; activity > ReadAsset; activity-- {
		if remainder -= shares.byActivity[activity]; remainder < 0 {
			return activity
		}
	}
	return ReadAsset
}

// generateFileTask is GenerateTask without the lookups of walk.go.
func (g *Generator) generateFileTask(elapsed time.Duration) Task {
	if len(g.steps) > 0 {
		step := g.steps[0]
		g.steps = slices.Delete(g.steps, 0, 1)
		return step
	}
	task := Task{Activity: g.chooseActivity(elapsed), Modes: ReadModes, NextMode: resource.NoMode}
	if g.Scenario == WideJob {
		g.fillWideJob(&task)
		return task
	}
	switch task.Activity {
	case ReadAsset:
		task.File, task.Hold = g.chooseFrame(g.chooseZipfIndex(g.assetCount)), g.generateHold(5*time.Millisecond)
	case Playback:
		task.File, task.Hold = g.advancePlayback(), g.generateHold(20*time.Millisecond)
	case WriteFrame:
		directory := g.random.IntN(renderDirectoryCount)
		g.frameCounts[directory]++
		frame := g.frameCounts[directory]%(directoryFrame/renderTeamSize)*renderTeamSize + g.node%renderTeamSize
		task.File, task.Hold = makeFile(g.getRenderSequence(elapsed, directory), frame),
			g.generateHold(20*time.Millisecond)
		task.Modes, task.NextMode = Modes{resource.EX, resource.EX, resource.CW}, resource.PR
	case UpdateDirectory:
		task.File = makeFile(g.getRenderSequence(elapsed, g.random.IntN(renderDirectoryCount)), directoryFrame)
		task.Modes = SelectKind(resource.Meta, resource.EX)
	case EditShot:
		task.File = g.chooseFrame(g.getShotSequence(elapsed) + g.random.IntN(hotPassCount))
		task.Modes[resource.Open], task.NextMode, task.Hold = resource.NoMode, resource.EX,
			g.generateHold(2*time.Millisecond)
	case Overwrite:
		task.File, task.Hold = g.chooseFrame(g.chooseRenderedSequence()), g.generateHold(10*time.Millisecond)
		task.Modes = SelectKind(resource.Write, resource.EX)
	case Publish:
		task.File, task.Hold = g.chooseFrame(g.random.IntN(g.getUniversalAssetCount())),
			g.generateHold(5*time.Millisecond)
		task.Modes = SelectKind(resource.Write, resource.EX)
	case TestUnused:
		task.File, task.Modes, task.IsTry = g.chooseFrame(g.chooseRenderedSequence()),
			SelectKind(resource.Open, resource.EX), true
	case Bystander:
		task.File, task.Modes = makeFile(bystanderSequences+g.node, 0), SelectKind(resource.Meta, resource.PR)
	case SearchDirectory, ReadJobAsset, PublishJobAsset:
		g.fillLaunch(&task, elapsed)
	case Race:
		g.fillRace(&task)
	default:
		g.fillLowLocality(&task, elapsed)
	}
	return task
}

// advancePlayback returns the next frame. Half of the sequences played are ones that the node caches.
func (g *Generator) advancePlayback() File {
	if g.playback.Count == 0 {
		if g.playback = g.Held[g.random.IntN(len(g.Held))]; g.playback.First < makeFile(g.firstRendered, 0) ||
			g.random.IntN(2) == 0 {
			sequence := g.chooseRenderedSequence()
			g.playback = Range{First: makeFile(sequence, 0), Count: int(g.lengths[sequence])}
		}
	}
	g.playback.First++
	g.playback.Count--
	return g.playback.First - 1
}

func (g *Generator) getRenderSequence(elapsed time.Duration, directory int) int {
	teamCount := (g.NodeCount + renderTeamSize - 1) / renderTeamSize
	// The directories complete at different times.
	job := int((elapsed + renderPeriod*time.Duration(directory)/renderDirectoryCount) / renderPeriod)
	return renderSequences + (job*teamCount+g.node/renderTeamSize)*renderDirectoryCount + directory
}

// fillRace makes task a random use of one of a few files. A task that converts
// holds one lock, so the only deadlocks are those that the master detects.
func (g *Generator) fillRace(task *Task) {
	chooseMode := func() resource.Mode { return resource.Mode(g.random.IntN(int(resource.EX) + 1)) }
	task.File = makeFile(raceSequences+g.random.IntN(g.NodeCount), g.random.IntN(raceFileCount))
	task.Modes, task.Hold = SelectKind(resource.Write, chooseMode()), g.generateHold(500*time.Microsecond)
	switch choice := g.random.IntN(10); {
	case choice < 4:
		task.NextMode = chooseMode()
	case choice == 4:
		task.Modes[resource.Meta], task.Modes[resource.Open] = chooseMode(), chooseMode()
	}
	switch g.random.IntN(10) {
	case 0:
		task.IsTry = true
	case 1, 2:
		task.CancelAfter = 1 + g.generateHold(300*time.Microsecond)
	}
}

// GenerateScanFile returns a file that no node has used.
func (g *Generator) GenerateScanFile() File {
	index := g.scanCount
	g.scanCount++
	return makeFile(scanSequences+index/scanFrameCount*g.NodeCount+g.node, index%scanFrameCount)
}

// GenerateRecacheDelay returns the time after which a node takes a revoked lock again.
func (g *Generator) GenerateRecacheDelay() time.Duration {
	return 20*time.Millisecond + g.generateHold(30*time.Millisecond)
}

// ShotSchedule says when a node changes to another hot shot. The nodes of a
// team pass their shots on at the same time. In StaleReports a team has two or
// three nodes, so a shot alternates; otherwise it has at least shotTeamSize.
type ShotSchedule struct {
	period, phase           time.Duration
	firstNode, size, offset int
}

// GetShotSchedule returns the schedule of the node with index node.
func (s *Spec) GetShotSchedule(node int) ShotSchedule {
	size := shotTeamSize
	if s.Scenario == StaleReports {
		size = 2
	}
	teamCount := max(1, s.NodeCount/size)
	team := min(node/size, teamCount-1)
	schedule := ShotSchedule{period: ShotPeriod, firstNode: size * team, size: size, offset: node - size*team}
	if team == teamCount-1 {
		schedule.size = s.NodeCount - schedule.firstNode
	}
	if s.Scenario == StaleReports {
		schedule.period = 250 * time.Millisecond << (team % 6)
	}
	schedule.phase = schedule.period * time.Duration(2*team+1) / time.Duration(2*teamCount)
	return schedule
}

// GetTurn returns the period of work on one shot that contains elapsed.
func (s ShotSchedule) GetTurn(elapsed time.Duration) (start, end time.Duration) {
	start = elapsed - (elapsed+s.phase)%s.period
	return start, start + s.period
}

// GetShotFile returns the first frame of the hot shot on which the node works at elapsed.
func (p *Population) GetShotFile(elapsed time.Duration) File {
	return makeFile(p.getShotSequence(elapsed), 0)
}

func (p *Population) getShotSequence(elapsed time.Duration) int {
	return p.assetCount + p.GetShotSchedule(p.node).getShot(elapsed)*hotPassCount
}

func (s ShotSchedule) getShot(elapsed time.Duration) int {
	return s.firstNode + (s.offset+int((elapsed+s.phase)/s.period))%s.size
}
