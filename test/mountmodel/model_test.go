package mountmodel

import (
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// outerInode is the parent of rootInode, the round's directory. Inode 0 stands for none.
	outerInode = 1
	rootInode  = 2
	// descriptionCount covers the slots of a process and of its child, and one that is being replaced.
	// Description 0 stands for none.
	descriptionCount = 2*slotCount + 2
	maxStepCount     = 64
)

type inode struct {
	// number is the inode number that a stat has reported, or 0.
	number       uint64
	mode, userID uint16
	linkCount    uint8
	// parent and entries are set for a directory, and target for a symbolic link.
	parent  uint8
	entries [len(entryNames)]uint8
	target  byte
	content content
	// pastParents has a bit for each parent that a directory has had. moveEndTimes has, for each node, the latest
	// followedTime of a call that has renamed or removed it.
	pastParents  uint64
	moveEndTimes [nodeCount]time.Duration
	// canHavePlaceholder marks a removed file that NFS may have renamed instead, and its directory.
	canHavePlaceholder bool
	// While a process changes the data, writer is its index plus 1, and readers can see content or newContent.
	writer     uint8
	newContent content
}

func (n *inode) isDirectory() bool { return n.mode&unix.S_IFMT == unix.S_IFDIR }
func (n *inode) isSymlink() bool   { return n.mode&unix.S_IFMT == unix.S_IFLNK }

// description is an open file description.
type description struct {
	inode, referenceCount uint8
	flags                 uint16
}

func (d description) isReadable() bool {
	return d.inode != 0 && d.flags&unix.O_ACCMODE != unix.O_WRONLY
}
func (d description) isWritable() bool { return d.flags&unix.O_ACCMODE != unix.O_RDONLY }

type processState struct {
	descriptions      [descriptionCount]description
	slots, childSlots [slotCount]uint8
	hasChild          bool
	workingDirectory  uint8
}

// modelState is the file system and the processes' descriptors.
type modelState struct {
	inodes    []inode
	locks     []lockRecord // sorted by key
	processes [processCount]processState
}

func newModelState(inodeCount int) *modelState {
	state := &modelState{inodes: make([]inode, inodeCount)}
	state.inodes[outerInode] = inode{mode: unix.S_IFDIR | 0o777, linkCount: 1}
	state.inodes[rootInode] = inode{mode: unix.S_IFDIR | 0o777, linkCount: 1, parent: outerInode}
	for index := range state.processes {
		state.processes[index].workingDirectory = rootInode
	}
	return state
}

func (s *modelState) clone() *modelState {
	return &modelState{slices.Clone(s.inodes), slices.Clone(s.locks), s.processes}
}

// outcome is the result of a step or a call: a value such as an inode, a negated errno, or a constant below.
type outcome int16

const (
	// impossible means that the step cannot run in this state, or contradicts the recorded result.
	impossible outcome = -1000 - iota
	// suspended means that the call has reached a step after the one that it was to perform.
	suspended
)

func failWith(errno syscall.Errno) outcome { return -outcome(errno) }

// progress is a position within a call.
type progress struct {
	outcomes  [maxStepCount]outcome
	stepCount int
	// confirmedPredicates has a bit for each predicate of observePredicates that has been true.
	confirmedPredicates uint64
}

// execution advances a call by one atomic step. A call's model is an ordinary function that accesses mutable state
// only inside steps, and returns as soon as one is negative. It runs from its start each time: earlier steps
// return their recorded outcomes, the next is performed, and the one after it returns suspended.
type execution struct {
	*modelState
	*checkedCall
	progress
	stepIndex  int
	hasStepped bool
	// hasUpdated means that modelState is a changed copy.
	hasUpdated bool
	// A step with several possible effects sets lastChoice, and is run with each choice from 0 to that.
	choice, lastChoice int
}

// readState is a step that changes nothing.
func (x *execution) readState(step func() outcome) outcome {
	if x.stepIndex == x.stepCount {
		if x.hasStepped {
			return suspended
		}
		x.hasStepped = true
		x.outcomes[x.stepCount] = step()
		x.stepCount++
	}
	x.stepIndex++
	return x.outcomes[x.stepIndex-1]
}

// updateState is a step whose changes take effect unless its outcome is negative.
func (x *execution) updateState(step func() outcome) outcome {
	return x.readState(func() outcome {
		x.modelState = x.clone()
		stepOutcome := step()
		x.hasUpdated = stepOutcome >= 0
		return stepOutcome
	})
}

// observePredicates is a call's last step. It succeeds once each of predicateCount predicates has been true, at any moments.
func (x *execution) observePredicates(predicateCount int, isTrue func(index int) bool) outcome {
	if x.hasStepped {
		return suspended
	}
	for index := range predicateCount {
		if isTrue(index) {
			x.confirmedPredicates |= 1 << index
		}
	}
	if x.confirmedPredicates != 1<<predicateCount-1 {
		return suspended
	}
	return 0
}

func (x *execution) observeAll(predicates ...bool) outcome {
	return x.observePredicates(len(predicates), func(index int) bool { return predicates[index] })
}

// errorCase is an error and whether its condition holds.
type errorCase struct {
	applies bool
	errno   syscall.Errno
}

// selectError returns 0 if no case applies. POSIX allows any error that applies, so it prefers the recorded one.
func (x *execution) selectError(cases []errorCase) (selected outcome) {
	for _, candidate := range cases {
		if candidate.applies && (selected == 0 || candidate.errno == x.Result.Errno) {
			selected = failWith(candidate.errno)
		}
	}
	return selected
}

func (x *execution) getProcess() *processState { return &x.processes[x.Process] }

// getDescription needs no step, since only the calling process changes its slots.
func (x *execution) getDescription() description {
	return x.getProcess().descriptions[x.getProcess().slots[x.Slot]]
}

func (x *execution) runCall() outcome {
	switch x.Kind {
	case callOpen:
		return x.openFile()
	case callClose, callDup:
		return x.closeOrDuplicate()
	case callFork:
		return x.startChild()
	case callChildExit:
		return x.endChild()
	case callGetcwd:
		return x.getWorkingDirectory()
	case callMkdir, callSymlink, callLink:
		return x.addEntry()
	case callUnlink, callRmdir:
		return x.removeEntry()
	case callRename:
		return x.renameEntry()
	}
	file := outcome(x.getDescription().inode)
	if x.Path != "" {
		file = x.resolvePath(x.Path, x.Kind != callLstat && x.Kind != callReadlink)
	}
	switch {
	case file < 0:
		return file
	case file == 0:
		return failWith(unix.EBADF)
	case x.Result.Errno == unix.EACCES && x.nfsVersion != 0 && x.Path == "" && x.Kind != callMappedLoad &&
		x.Kind != callMappedStore:
		return x.checkServerAccess(file)
	case x.Result.Errno == unix.ESTALE:
		return x.readState(func() outcome { return x.selectError([]errorCase{x.getStaleCase(file)}) })
	}
	switch x.Kind {
	case callPread, callRead, callSendfile, callCopyOut:
		return x.readBlocks(file)
	case callPwrite, callWrite, callWritev, callRWFAppend, callCopyIn:
		return x.writeBlocks(file)
	case callMappedLoad:
		return x.loadByte(file)
	case callMappedStore:
		return x.storeByte(file)
	case callSeekEnd:
		return x.observeAll(x.inodes[file].canHaveSize(x.Result.Size), x.isPartialAllowed(file))
	case callFtruncate, callTruncate, callAllocate, callPunchHole:
		return x.resizeFile(file)
	case callFstat, callStat, callLstat:
		return x.readAttributes(file)
	case callChmod, callFchmod, callChown:
		return x.changeAttributes(file)
	case callReaddir:
		return x.listDirectory(file)
	case callReadlink:
		return x.readSymlink(file)
	case callChdir:
		return x.changeDirectory(file)
	case callFlock, callSetLock, callSetOFDLock, callGetLock, callGetOFDLock:
		return x.runLockCall(file)
	}
	return 0 // fsync has no visible effect.
}

// replaceSlot puts the description that getReplacement returns in slot, and closes the old one.
func (x *execution) replaceSlot(slot int, getReplacement func() outcome) outcome {
	old := x.updateState(func() outcome {
		process, replacement := x.getProcess(), getReplacement()
		if replacement < 0 {
			return replacement
		}
		if replacement > 0 {
			process.descriptions[replacement].referenceCount++
		}
		old := process.slots[slot]
		process.slots[slot] = uint8(replacement)
		x.setLock(lockKey{inode: process.descriptions[old].inode, process: uint8(x.Process)}, unix.F_UNLCK, wholeFile)
		return outcome(old)
	})
	if old <= 0 {
		return old
	}
	return x.dropReference(uint8(old))
}

// dropReference releases the OFD locks and then the flock of a description that loses its last reference.
func (x *execution) dropReference(index uint8) outcome {
	release := func(isFlock bool) outcome {
		return x.updateState(func() outcome {
			dropped := &x.getProcess().descriptions[index]
			if dropped.referenceCount == 1 {
				x.setLock(lockKey{dropped.inode, uint8(x.Process), index, isFlock}, unix.F_UNLCK, wholeFile)
			}
			if isFlock {
				if dropped.referenceCount--; dropped.referenceCount == 0 {
					*dropped = description{}
				}
			}
			return 0
		})
	}
	if status := release(false); status < 0 {
		return status
	}
	return release(true)
}

func (x *execution) closeOrDuplicate() outcome {
	slot := x.Slot
	if x.Kind == callDup {
		slot = x.NewSlot
	}
	return x.replaceSlot(slot, func() outcome {
		switch index := x.getProcess().slots[x.Slot]; {
		case index == 0:
			return failWith(unix.EBADF)
		case x.Kind == callDup:
			return outcome(index)
		}
		return 0
	})
}

func (x *execution) startChild() outcome {
	return x.updateState(func() outcome {
		if process := x.getProcess(); !process.hasChild {
			process.hasChild, process.childSlots = true, process.slots
			for _, index := range process.slots {
				if index != 0 {
					process.descriptions[index].referenceCount++
				}
			}
		}
		return 0
	})
}

// endChild closes the child's descriptors in ascending or descending order, which depends on the kernel's version.
func (x *execution) endChild() outcome {
	for {
		index := x.updateState(func() outcome {
			process := x.getProcess()
			process.hasChild, x.lastChoice = false, 1
			order := slices.All(process.childSlots[:])
			if x.choice == 1 {
				order = slices.Backward(process.childSlots[:])
			}
			for slot, index := range order {
				if index != 0 {
					process.childSlots[slot] = 0
					return outcome(index)
				}
			}
			return 0
		})
		if index <= 0 {
			return index
		}
		if status := x.dropReference(uint8(index)); status < 0 {
			return status
		}
	}
}
