package workload

import (
	"cmp"
	"strconv"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// This file generates the traffic of one job that runs on every node.

// The sequences of the job are jobSequences plus a jobDirectory times 1<<jobDirectoryBits plus a part of a file number.
const (
	jobSequences     = 6 << sequenceRangeBits
	jobDirectoryBits = 18
	// filesPerSequence stays below directoryFrame.
	filesPerSequence = 256
)

// jobDirectory numbers the directories of the job. The ancestors come first, by depth, and the packages last.
type jobDirectory int

var jobAncestors = [...]string{
	"/mnt", "/mnt/studio", "/mnt/studio/jobs", "/mnt/studio/jobs/harbor_lights", "/mnt/studio/jobs/harbor_lights/sq100",
	"/mnt/studio/jobs/harbor_lights/sq100/sh10412", "/mnt/studio/jobs/harbor_lights/sq100/sh10412/lighting",
}

const (
	// sceneDirectory is the last ancestor. Its file 0 is the scene.
	sceneDirectory = jobDirectory(len(jobAncestors) - 1 + iota)
	frameDirectory
	// The first manifestCount files of logDirectory never change, and every node reads them.
	logDirectory
	firstPackage

	manifestCount = 16
	// The job reads packageCount packages of packageLength files.
	packageCount, packageLength = 64, 48

	// creationRate files are created each second in each of frameDirectory and logDirectory.
	creationRate = 50
	// listerCount nodes each list both of those directories once a second, and the first node republishes the scene.
	listerCount     = 4
	publicationRate = 0.2
)

func makeJobFile(directory jobDirectory, number int) File {
	const sequenceMask = 1<<jobDirectoryBits - 1
	return makeFile(jobSequences+int(directory)<<jobDirectoryBits+number/filesPerSequence&sequenceMask, number%filesPerSequence)
}

func (d jobDirectory) getFile() File {
	return makeFile(jobSequences+int(d)<<jobDirectoryBits, directoryFrame)
}

func (f File) isOfWideJob() bool {
	sequence, _ := f.split()
	return sequence>>sequenceRangeBits == jobSequences>>sequenceRangeBits
}

func appendJobName(name []byte, file File) []byte {
	const digestLength = 16
	sequence, frame := file.split()
	directory := jobDirectory((sequence - jobSequences) >> jobDirectoryBits)
	switch name = append(name, jobAncestors[min(directory, sceneDirectory)]...); {
	case directory == frameDirectory:
		name = append(name, "/frames"...)
	case directory == logDirectory:
		name = append(name, "/logs"...)
	case directory >= firstPackage:
		name = appendLetters(append(name, "/package_"...), len(name)+len("/package_")+digestLength, uint64(directory))
	}
	number := sequence%(1<<jobDirectoryBits)*filesPerSequence + frame
	switch {
	case frame == directoryFrame:
		return name
	case directory == sceneDirectory:
		return append(name, "/scene.usd"...)
	case directory == frameDirectory:
		return append(strconv.AppendUint(append(name, "/beauty."...), firstFrame+number, 10), ".exr"...)
	}
	name = appendLetters(append(name, '/'), len(name)+1+digestLength, uint64(file))
	if directory == logDirectory {
		return append(name, ".log"...)
	}
	return append(name, ".py"...)
}

// addWideJobShares adds the tasks that have rates of their own, whatever Spec.Rate is.
func (g *Generator) addWideJobShares() {
	operationRate := cmp.Or(g.Rate, RatePerNode*float64(g.NodeCount)) * g.getWeight()
	addRate := func(activity Activity, tasksPerSecond float64) {
		g.shares.byActivity[activity] += tasksPerSecond / operationRate
		g.shares.total += tasksPerSecond / operationRate
	}
	addRate(CreateFile, 2*creationRate/float64(g.NodeCount))
	addRate(AddEntry, 2*creationRate/float64(g.NodeCount))
	if g.node >= g.NodeCount-listerCount {
		addRate(ListDirectory, 2)
	}
	if g.node == 0 {
		addRate(PublishJobAsset, publicationRate)
	}
}

func (g *Generator) fillWideJob(task *Task) {
	task.Hold = g.generateHold(time.Millisecond)
	outputIndex := g.random.IntN(2)
	output, choice := frameDirectory+jobDirectory(outputIndex), g.random.IntN(10)
	switch activity := task.Activity; {
	case activity == SearchDirectory && choice < 7:
		task.File, task.Modes = jobDirectory(g.random.IntN(len(jobAncestors))).getFile(), SelectKind(resource.Meta, resource.PR)
	case activity == SearchDirectory && choice < 9:
		task.File, task.Modes = g.choosePackage().getFile(), SelectKind(resource.Meta, resource.PR)
	case activity == SearchDirectory:
		task.File, task.Modes = output.getFile(), SelectKind(resource.Meta, resource.CR)
	case activity == ReadJobAsset && choice < 7:
		task.File = makeJobFile(g.choosePackage(), g.chooseZipfIndex(packageLength))
	case activity == ReadJobAsset && choice < 9:
		task.File = makeJobFile(logDirectory, g.random.IntN(manifestCount))
	case activity == ReadJobAsset:
		task.File = makeJobFile(sceneDirectory, 0)
	case activity == CreateFile:
		task.File = makeJobFile(output, manifestCount+g.frameCounts[outputIndex]*g.NodeCount+g.node)
		task.Modes, task.Hold = Modes{resource.EX, resource.EX, resource.CW}, g.generateHold(20*time.Millisecond)
		g.frameCounts[outputIndex]++
	case activity == AddEntry:
		task.File, task.Modes = output.getFile(), SelectKind(resource.Meta, resource.CW)
	case activity == ListDirectory:
		task.File, task.Modes = output.getFile(), SelectKind(resource.Meta, resource.PR)
		task.Hold = g.generateHold(5 * time.Millisecond)
	default:
		task.File, task.Modes = makeJobFile(sceneDirectory, 0), SelectKind(resource.Write, resource.EX)
		task.Hold = g.generateHold(5 * time.Millisecond)
	}
}

func (g *Generator) choosePackage() jobDirectory {
	return firstPackage + jobDirectory(g.chooseZipfIndex(packageCount))
}
