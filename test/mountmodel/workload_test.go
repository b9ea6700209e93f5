package mountmodel

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	bodyCallCount = 72
	// maxOffset and maxCount bound the range of a call, in blocks.
	maxOffset = 6
	maxCount  = 4
)

type phase int

const (
	setupPhase phase = iota
	bodyPhase        // the only one that can be concurrent or have a fault
	finalPhase
)

type program struct {
	features
	calls        []call
	blockSize    int
	isConcurrent bool
	fault        fault
}

// workload describes a family of random programs.
type workload struct {
	name string
	// kinds is sampled uniformly, so a repeated kind is more frequent.
	kinds      []callKind
	blockSizes []int
	// pathDepth is the highest number of components of a path. With 0, calls use two files that always exist.
	pathDepth int
	// hasCriticalSections puts each call between a blocking lock and its release.
	hasCriticalSections bool
}

var (
	smallBlockSizes = []int{8, 1000, 4096}
	basicDataKinds  = []callKind{callOpen, callPread, callPread, callRead, callPwrite, callPwrite, callFstat, callSeekEnd}
	entryKinds      = []callKind{callOpen, callOpen, callUnlink, callRename, callRename, callLink, callLstat, callReaddir}
	treeKinds       = slices.Concat(entryKinds, []callKind{callMkdir, callMkdir, callRmdir})
	descriptorKinds = []callKind{callOpen, callOpen, callClose, callDup, callFork, callChildExit}
)

var workloads = []workload{
	{name: "data", blockSizes: smallBlockSizes,
		kinds: slices.Concat(basicDataKinds, basicDataKinds, resizeKinds, []callKind{callStat})},
	{name: "appends", blockSizes: smallBlockSizes,
		kinds: slices.Concat(basicDataKinds, []callKind{callRWFAppend, callWrite, callWritev})},
	{name: "large-writes", blockSizes: []int{262144, 300001},
		kinds: slices.Concat(basicDataKinds, []callKind{callWritev, callFtruncate})},
	{name: "copies", blockSizes: smallBlockSizes,
		kinds: slices.Concat(basicDataKinds, []callKind{callSendfile, callCopyOut, callCopyIn, callFtruncate})},
	{name: "mapped-loads", blockSizes: smallBlockSizes,
		kinds: slices.Concat(basicDataKinds, []callKind{callMappedLoad, callMappedLoad, callMappedLoad, callFtruncate})},
	{name: "mapped-stores", blockSizes: smallBlockSizes, kinds: slices.Concat(basicDataKinds, []callKind{callMappedLoad,
		callMappedLoad, callMappedStore, callMappedStore, callMappedStore, callFtruncate, callPunchHole, callFsync})},
	{name: "entries", kinds: entryKinds, pathDepth: 1},
	{name: "open-files", pathDepth: 1, blockSizes: smallBlockSizes,
		kinds: slices.Concat(entryKinds, basicDataKinds, []callKind{callClose, callFtruncate, callFchmod})},
	{name: "tree", kinds: slices.Concat(treeKinds, []callKind{callSymlink, callReadlink, callStat}), pathDepth: 2},
	{name: "permissions", pathDepth: 2,
		kinds: slices.Concat(treeKinds, []callKind{callChmod, callChmod, callChown, callFchmod, callTruncate, callFstat})},
	{name: "working-directory", pathDepth: 2,
		kinds: slices.Concat(treeKinds, []callKind{callChdir, callChdir, callGetcwd, callStat})},
	{name: "flock", kinds: slices.Concat(descriptorKinds, slices.Repeat([]callKind{callFlock}, 8))},
	{name: "record-locks",
		kinds: slices.Concat(descriptorKinds, getLockKinds, slices.Repeat([]callKind{callSetLock, callSetOFDLock}, 4))},
	{name: "locks-from-end",
		kinds: slices.Concat(getLockKinds, []callKind{callOpen, callSetLock, callSetOFDLock, callPwrite, callFtruncate})},
	{name: "critical-sections", kinds: []callKind{callPread, callPwrite, callFstat}, hasCriticalSections: true},
	{name: "mapped-io", blockSizes: smallBlockSizes, kinds: slices.Concat(basicDataKinds, slices.Repeat([]callKind{callMappedStore}, 5),
		[]callKind{callMappedLoad, callMappedLoad, callCopyIn, callCopyOut, callSendfile, callRWFAppend, callStat, callFsync, callClose})},
	{name: "busy-permissions", kinds: []callKind{callOpen, callOpen, callOpen, callChmod, callFchmod, callPwrite, callPwrite}},
}

func (w *workload) hasKind(kind callKind) bool { return slices.Contains(w.kinds, kind) }

// features lists what the source and the kernel support.
type features struct {
	isMount, hasRenameFlags, hasFallocate bool
	// Before Linux 6.6, the mount writes through the page cache and refuses to map a descriptor with O_APPEND.
	hasCachedWrites bool
	// nfsVersion is 0 for a local source. NFS renames a removed file that is in use to a placeholder, .nfsXXXX,
	// and gives ESTALE for a removed directory. Version 3 also does so for a removed file that is open.
	nfsVersion int
}

type generator struct {
	*workload
	program
	random *rand.Rand
	phase  phase
	// maxDelay bounds the delay before each call of a concurrent phase.
	maxDelay time.Duration
	// appendBudget is the number of blocks that can still be written if every write appends to one file.
	appendBudget int
	lastValue    byte
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generateProgram returns the program of seed. The seed determines the calls, but not their interleaving.
func generateProgram(w *workload, supported features, kind faultKind, seed uint64) program {
	random := rand.New(rand.NewPCG(seed, 0))
	g := generator{workload: w, program: program{features: supported}, random: random,
		appendBudget: maxBlockCount - maxOffset - maxCount}
	g.blockSize, g.isConcurrent = 1, seed%2 == 1 || kind != noFault
	// The model has no write that a killed mount or a failing source has performed in part, so such rounds keep
	// one-byte blocks.
	if len(w.blockSizes) > 0 && !kind.canEndMount() && kind != failSource {
		g.blockSize = pickOne(random, w.blockSizes...)
	}
	if g.isConcurrent {
		g.maxDelay = pickOne(random, 0, 0, 200*time.Microsecond, 2*time.Millisecond)
	}
	if kind == replaceMount { // The calls must outlast the start of the next process.
		g.maxDelay = 10 * time.Millisecond
	}
	g.fault = fault{kind: kind, node: random.IntN(nodeCount), delay: time.Duration(random.Int64N(int64(4 * time.Millisecond)))}
	g.addSetup()
	g.phase = bodyPhase
	for end := len(g.calls) + bodyCallCount; len(g.calls) < end; {
		c := g.newCall(pickOne(random, w.kinds...), random.IntN(processCount))
		if w.hasCriticalSections {
			g.addCriticalSection(c)
		} else {
			g.addCall(c)
		}
	}
	if kind == idlePeriod {
		g.addIdlePeriod()
	}
	g.phase = finalPhase
	g.addFinalReads()
	return g.program
}

// addIdlePeriod delays each process's first call in the second half of the body.
func (g *generator) addIdlePeriod() {
	duration := pickOne(g.random, 990*time.Millisecond, pauseDuration, 3200*time.Millisecond)
	var isDelayed [processCount]bool
	for index := len(g.calls) - bodyCallCount/2; index < len(g.calls); index++ {
		if c := &g.calls[index]; !isDelayed[c.Process] {
			c.Delay, isDelayed[c.Process] = duration, true
		}
	}
}

func (g *generator) addCall(c call) {
	if !g.hasFallocate && (c.Kind == callAllocate || c.Kind == callPunchHole) || isExcluded(c.Kind) {
		return
	}
	if c.isOneOf(writeKinds) && g.phase == bodyPhase {
		if c.Count > g.appendBudget {
			return
		}
		g.appendBudget -= c.Count
	}
	if c.isOneOf(writeKinds) || c.Kind == callMappedStore {
		g.lastValue++
		c.Value = g.lastValue
	}
	if c.phase = g.phase; c.phase == bodyPhase {
		c.Delay = time.Duration(g.random.Int64N(int64(g.maxDelay) + 1))
	}
	g.calls = append(g.calls, c)
}

func (g *generator) pickName() string { return string(entryNames[g.random.IntN(len(entryNames))]) }

func (g *generator) pickPath() string {
	if g.pathDepth == 0 {
		return pickOne(g.random, "/a", "/a", "/a", "/b")
	}
	path := ""
	for range 1 + g.random.IntN(g.pathDepth) {
		path += "/" + g.pickName()
	}
	if g.hasKind(callChdir) && g.random.IntN(2) == 0 {
		return path[1:]
	}
	return path
}

func (g *generator) pickMode() int {
	if g.hasKind(callFchmod) {
		return pickOne(g.random, 0o777, 0o777, 0o777, 0o755, 0o711, 0o700, 0o666, 0o444)
	}
	return 0o777
}

func (g *generator) pickOpenFlags() int {
	flags := pickOne(g.random, unix.O_RDONLY, unix.O_RDONLY, unix.O_RDWR, unix.O_RDWR, unix.O_RDWR,
		unix.O_RDWR|unix.O_APPEND, unix.O_WRONLY)
	if flags != unix.O_RDONLY && !g.hasKind(callMappedStore) && g.phase == bodyPhase && g.random.IntN(4) == 0 {
		flags |= unix.O_TRUNC
	}
	if g.hasKind(callMappedLoad) && g.hasCachedWrites {
		flags &^= unix.O_APPEND
	}
	if g.pathDepth > 0 {
		flags |= pickOne(g.random, 0, unix.O_NOFOLLOW, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL)
	}
	return flags
}

func (g *generator) newCall(kind callKind, process int) call {
	c := call{Kind: kind, Process: process, Slot: g.random.IntN(slotCount), NewSlot: g.random.IntN(slotCount),
		Offset: g.random.IntN(maxOffset + 1), Count: 1 + g.random.IntN(maxCount), Mode: g.pickMode()}
	switch kind {
	case callOpen:
		c.Path, c.Flags = g.pickPath(), g.pickOpenFlags()
	case callPread, callRead, callSendfile, callCopyOut:
		if g.random.IntN(2) == 0 {
			c.Offset, c.Count = 0, maxBlockCount
		}
	case callMappedLoad:
		c.Count = 1
	case callMappedStore:
		c.Offset, c.Count = g.random.IntN(maxCount), 1
		c.UsesRead = g.hasKind(callCopyIn) && g.random.IntN(2) == 0
	case callFtruncate:
		if g.hasKind(callMappedStore) {
			c.Offset = max(c.Offset, maxCount) // The effect of a store beyond the end is unspecified.
		}
	case callRename:
		if c.Path, c.NewPath = g.pickPath(), g.pickPath(); g.hasRenameFlags {
			c.Flags = pickOne(g.random, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
		}
	case callLink:
		c.Path, c.NewPath = g.pickPath(), g.pickPath()
	case callSymlink:
		c.Path, c.NewPath = g.pickPath(), g.pickName()
	case callStat:
		if c.Path = g.pickPath(); g.hasKind(callChdir) {
			c.Path = pickOne(g.random, ".", "..")
		}
	case callChown:
		c.Path, c.UserID = g.pickPath(), pickOne(g.random, userIDs[:]...)
	case callTruncate, callLstat, callChmod, callReadlink, callChdir, callUnlink, callMkdir, callRmdir:
		c.Path = g.pickPath()
	case callReaddir:
		path := g.pickPath()
		c.Path = path[:len(path)-1] + "."
	case callFlock, callSetLock, callSetOFDLock, callGetLock, callGetOFDLock:
		canBeFromEnd := g.hasKind(callFtruncate)
		c.Count, c.IsFromEnd = g.random.IntN(maxCount), canBeFromEnd && g.random.IntN(2) == 0
		c.LockType = pickOne[int16](g.random, unix.F_RDLCK, unix.F_WRLCK)
		if c.isOneOf(setLockKinds) && !g.hasCriticalSections && g.random.IntN(3) == 0 {
			c.LockType = unix.F_UNLCK
		}
	}
	return c
}

// addCriticalSection cannot deadlock, since a process holds one lock at a time.
func (g *generator) addCriticalSection(c call) {
	lock := g.newCall(pickOne(g.random, setLockKinds...), c.Process)
	lock.Slot = c.Slot
	unlock := lock
	lock.IsBlocking, unlock.LockType, unlock.isRequired = true, unix.F_UNLCK, true
	g.addCall(lock)
	g.addCall(c)
	g.addCall(unlock)
}

func (g *generator) addSetup() {
	for _, path := range []string{"/a", "/b"} {
		process := g.random.IntN(processCount)
		if g.hasKind(callMkdir) {
			g.addCall(call{Kind: callMkdir, Process: process, Path: path, Mode: 0o777})
			path += "/" + g.pickName()
		}
		isRequired := g.hasKind(callMappedStore)
		g.addCall(call{Kind: callOpen, Process: process, Path: path, Flags: unix.O_RDWR | unix.O_CREAT, Mode: 0o666,
			isRequired: isRequired})
		g.addCall(call{Kind: callPwrite, Process: process, Count: maxCount, isRequired: isRequired})
	}
	if g.pathDepth > 0 && !g.hasKind(callPread) {
		return
	}
	for process := range processCount {
		for slot := range slotCount {
			c := g.newCall(callOpen, process)
			c.Slot = slot
			g.addCall(c)
		}
	}
}

// addFinalReads has each node read the state that the program has left.
func (g *generator) addFinalReads() {
	for process := range nodeCount {
		for slot := range slotCount {
			for _, kind := range []callKind{callMappedLoad, callSendfile, callPread, callGetOFDLock, callFlock} {
				if !g.hasKind(kind) {
					continue
				}
				c := g.newCall(kind, process)
				if c.isOneOf(readKinds) {
					c.Slot, c.Offset, c.Count = slot, 0, maxBlockCount
				}
				g.addCall(c)
			}
		}
		g.addTreeReads(process, "", max(g.pathDepth, 1))
	}
}

func (g *generator) addTreeReads(process int, directory string, depth int) {
	g.addCall(call{Kind: callReaddir, Process: process, Path: directory + "/."})
	for _, name := range entryNames {
		path := directory + "/" + string(name)
		g.addCall(call{Kind: callLstat, Process: process, Path: path})
		if depth > 1 {
			g.addTreeReads(process, path, depth-1)
		}
	}
}
