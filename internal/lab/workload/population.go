package workload

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	holdersPerResource = 2
	// assetFraction of the files are shared assets: texture sets of 1 to maxAssetLength tiles.
	assetFraction  = 0.05
	maxAssetLength = 40
	// A rendered sequence has minFrameCount to maxFrameCount frames, mostly few.
	minFrameCount = 24
	maxFrameCount = 480
	// A hot shot has hotPassCount sequences of at most maxHotFrameCount frames.
	hotPassCount     = 4
	maxHotFrameCount = 150
	// heavyFactor is the heavy master's share over the mean, and maxHeavyFraction its limit in a small cluster.
	heavyFactor      = 4.8
	maxHeavyFraction = 0.6
	// auditStride is the distance between audited frames.
	auditStride = 50
)

// Modes holds a mode or resource.NoMode for each kind.
type Modes = [resource.KindCount]resource.Mode

var (
	// ReadModes are the modes of a reader, and of a node that caches a file.
	ReadModes = Modes{resource.Meta: resource.PR, resource.Write: resource.PR, resource.Open: resource.CR}
	// openModes are the modes of a node that keeps a hot shot open and caches no data.
	openModes = Modes{resource.Meta: resource.PR, resource.Write: resource.NL, resource.Open: resource.CR}
)

// SelectKind returns the Modes that ask for kind alone.
func SelectKind(kind resource.Kind, mode resource.Mode) Modes {
	modes := Modes{resource.NoMode, resource.NoMode, resource.NoMode}
	modes[kind] = mode
	return modes
}

// Range is a run of consecutive files that one node holds in Modes.
type Range struct {
	First File
	Count int
	Modes Modes
}

// Placement asks for the groups of a range to be mastered by Node.
type Placement struct {
	Range
	Node int
	// IsPinned is set if the policy must leave the groups there.
	IsPinned bool
}

// Population describes the files that are held throughout a run, as one node sees them.
type Population struct {
	Spec
	// Held lists the node's locks.
	Held []Range
	// Placements lists the groups that the node moves once all locks are held.
	Placements []Placement

	node int
	// cumulativeWeights gives each node's share of files and of traffic, summed.
	cumulativeWeights []float64
	// lengths holds the frame count of each sequence: first the assets by
	// popularity, then the hot shots, then the rendered sequences.
	lengths                   []uint16
	assetCount, firstRendered int
	// lockedFileCount counts the held files of all nodes.
	lockedFileCount int
}

// NewPopulation computes the population of spec for the node with index node.
func NewPopulation(spec Spec, node int) *Population {
	p := &Population{Spec: spec, node: node}
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	total := 0.0
	for range spec.NodeCount {
		weight := 1.0
		if uniform := random.Float64(); spec.Scenario != Footprint {
			weight = 0.5 + 1.5*uniform*uniform
		}
		total += weight
		p.cumulativeWeights = append(p.cumulativeWeights, total)
	}
	for index := range p.cumulativeWeights {
		p.cumulativeWeights[index] /= total
	}
	fileCount := int(spec.ResourceCount / resource.KindCount)
	if spec.Scenario == Footprint {
		p.addFootprint(random, fileCount)
		return p
	}
	remaining := fileCount - p.addAssets(random, int(assetFraction*float64(fileCount)))
	remaining -= p.addHotShots(min(maxHotFrameCount, fileCount/(4*hotPassCount*spec.NodeCount)))
	p.addRendered(random, remaining, fileCount)
	if spec.Scenario == HeavyMaster {
		anchor := Range{
			First: makeFile(bystanderSequences+node, 0), Count: 1, Modes: SelectKind(resource.Open, resource.NL),
		}
		p.Held = append(p.Held, anchor)
		p.Placements = append(p.Placements,
			Placement{Range: anchor, Node: (node + 1) % spec.GetHeavyNode(), IsPinned: true})
	}
	return p
}

// GetNode returns the index of the population's node.
func (p *Population) GetNode() int { return p.node }

// getWeight returns the node's share of the traffic.
func (p *Population) getWeight() float64 {
	if p.node == 0 {
		return p.cumulativeWeights[0]
	}
	return p.cumulativeWeights[p.node] - p.cumulativeWeights[p.node-1]
}

func (p *Population) chooseNode(random *rand.Rand) int {
	index, _ := slices.BinarySearch(p.cumulativeWeights, random.Float64())
	return min(index, p.NodeCount-1)
}

func (p *Population) addSequence(length int) Range {
	p.lengths = append(p.lengths, uint16(length))
	return Range{First: makeFile(len(p.lengths)-1, 0), Count: length, Modes: ReadModes}
}

func (p *Population) addHolder(node int, files Range) {
	p.lockedFileCount += files.Count
	if node == p.node {
		p.Held = append(p.Held, files)
	}
}

func chooseFrameCount(random *rand.Rand) int {
	uniform := random.Float64()
	return minFrameCount + int((maxFrameCount-minFrameCount)*uniform*uniform)
}

// addFootprint gives each file one holder, and half of the files another master.
func (p *Population) addFootprint(random *rand.Rand, fileCount int) {
	var fileCounts [2]int // on the holder's node, and on another
	for fileCounts[0]+fileCounts[1] < fileCount {
		files := p.addSequence(min(chooseFrameCount(random), fileCount-fileCounts[0]-fileCounts[1]))
		holder := len(p.lengths) % p.NodeCount
		master, side := holder, 0
		if fileCounts[1] < fileCounts[0] && p.NodeCount > 1 {
			master, side = (holder+1+random.IntN(p.NodeCount-1))%p.NodeCount, 1
		}
		fileCounts[side] += files.Count
		if p.addHolder(holder, files); holder == p.node && !p.Names.sharesDirectory(files.First) {
			p.Placements = append(p.Placements, Placement{Range: files, Node: master})
		}
	}
}

// addAssets adds fileCount files, with holder counts that follow Zipf's law, and returns fileCount.
func (p *Population) addAssets(random *rand.Rand, fileCount int) int {
	var assets []Range
	for remaining := fileCount; remaining > 0; remaining -= assets[len(assets)-1].Count {
		assets = append(assets, p.addSequence(min(1+random.IntN(maxAssetLength), remaining)))
	}
	p.assetCount = len(assets)
	for index, files := range assets {
		holderCount, first := p.NodeCount, p.chooseNode(random)
		if index >= p.getUniversalAssetCount() {
			holderCount = p.assetCount / (index + 1)
		}
		for offset := range holderCount {
			p.addHolder((first+offset)%p.NodeCount, files)
		}
	}
	return fileCount
}

// getUniversalAssetCount returns the number of assets that every node holds.
func (p *Population) getUniversalAssetCount() int { return max(1, p.assetCount/p.NodeCount) }

// addHotShots adds one shot for each node and returns their file count.
func (p *Population) addHotShots(frameCount int) int {
	for index := range p.NodeCount * hotPassCount {
		files := p.addSequence(frameCount)
		files.Modes = openModes
		p.addHolder(index/hotPassCount, files)
	}
	return p.NodeCount * hotPassCount * frameCount
}

// addRendered adds fileCount files. Each sequence has a main holder, and enough
// nodes hold a part of it to reach holdersPerResource over totalFileCount files.
func (p *Population) addRendered(random *rand.Rand, fileCount, totalFileCount int) {
	p.firstRendered = len(p.lengths)
	extraPerFile := float64(holdersPerResource*totalFileCount-p.lockedFileCount-fileCount) / float64(fileCount)
	heavyPerFile := 0.0
	if p.Scenario == HeavyMaster {
		heavyPerFile = min(heavyFactor/float64(p.NodeCount), maxHeavyFraction) *
			float64(totalFileCount) / float64(fileCount)
	}
	var extraDeficit, heavyDeficit float64
	for fileCount > 0 {
		files := p.addSequence(min(chooseFrameCount(random), fileCount))
		fileCount -= files.Count
		extraDeficit += extraPerFile * float64(files.Count)
		// Pinning the groups of a shared directory would give the heavy master more than its share.
		canBePinned := p.Names != Mixed || !p.Names.sharesDirectory(files.First)
		if heavyDeficit += heavyPerFile * float64(files.Count); canBePinned && heavyDeficit > float64(files.Count)/2 {
			heavyDeficit -= float64(files.Count)
			extraDeficit -= float64(files.Count)
			p.addHolder(0, files)
			if p.addHolder(1, files); p.node == len(p.lengths)%p.NodeCount {
				p.Placements = append(p.Placements, Placement{Range: files, Node: p.GetHeavyNode(), IsPinned: true})
			}
			continue
		}
		holders := []int{p.chooseNode(random)}
		p.addHolder(holders[0], files)
		for extraDeficit > 0 && len(holders) < p.NodeCount {
			if node := p.chooseNode(random); !slices.Contains(holders, node) {
				part := files
				part.Count -= random.IntN(files.Count*3/4 + 1)
				part.First += File(random.IntN(files.Count - part.Count + 1))
				p.addHolder(node, part)
				holders, extraDeficit = append(holders, node), extraDeficit-float64(part.Count)
			}
		}
	}
}

// ListAuditedFiles returns the node's part of a sample that has a file of every
// group of frames. Some node holds each.
func (p *Population) ListAuditedFiles() iter.Seq[File] {
	return func(yield func(File) bool) {
		for sequence := p.node; sequence < len(p.lengths); sequence += p.NodeCount {
			last := int(p.lengths[sequence]) - 1
			for frame := 0; frame < last+auditStride; frame += auditStride {
				if !yield(makeFile(sequence, min(frame, last))) {
					return
				}
			}
		}
	}
}
