package main

import (
	"log"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const preloadDepth = 256

// job is a task in progress.
type job struct {
	workload.Task
	id          uint32
	startedAt   time.Duration
	handles     [resource.KindCount]uint32
	isConverted bool
}

// node is an engine and its only client.
type node struct {
	*cluster
	id      view.MemberID
	engine  *engine.Engine
	session engine.SessionID
	runAt   time.Duration

	hasSentPreamble map[view.MemberID]bool

	report     view.LoadReport
	reportedAt time.Duration

	generator  *workload.Generator
	preload    []workload.Range
	nextTaskAt time.Duration
	jobs       map[uint32]*job
	lastID     uint32
	events     []wire.Event
	// actions holds what is due at each step.
	actions map[time.Duration][]func()
	// heldLocks gives, by handle, each held lock's file, kind and mode. It is zero for other handles.
	heldLocks []uint64
	name      []byte

	refusedCount int
	// shotUses gives the first job on each file of a hot shot, in the last turn that used it.
	shotUses map[workload.File]*job
}

func (n *node) DeliverEvent(_ engine.SessionID, event *wire.Event) {
	n.events = append(n.events, *event)
}

func (n *node) CloseSession(_ engine.SessionID, reason error) { log.Panic(reason) }

func (n *node) schedule(delay time.Duration, action func()) {
	if n.actions == nil {
		n.actions = make(map[time.Duration][]func())
	}
	dueAt := n.now + delay.Truncate(stepTime) + stepTime
	n.actions[dueAt] = append(n.actions[dueAt], action)
}

func (n *node) sendRequest(request *wire.Request) {
	n.engine.HandleRequest(n.session, request)
	n.runAt = 0
}

// runClient handles the events and starts the tasks that are due.
func (n *node) runClient() {
	for index := 0; index < len(n.events); index++ { //nolint:intrange // A request may append an event.
		n.handleEvent(n.events[index])
	}
	n.events = n.events[:0]
	for _, action := range n.actions[n.now] {
		action()
	}
	delete(n.actions, n.now)
	for n.nextTaskAt != 0 && n.nextTaskAt <= n.now {
		n.startJob(n.generator.GenerateTask(n.now - n.trafficStart))
		n.nextTaskAt += n.generator.GenerateIntervalAt(n.nextTaskAt - n.trafficStart)
	}
	// The daemon reads no further burst while the engine makes room.
	if len(n.preload) == 0 || n.engine.NeedsBackpressure() {
		return
	}
	for len(n.preload) > 0 && len(n.jobs) < preloadDepth {
		files := &n.preload[0]
		n.startJob(workload.Task{Activity: workload.Preload, File: files.First, Modes: files.Modes})
		if files.First, files.Count = files.First+1, files.Count-1; files.Count == 0 {
			n.preload = n.preload[1:]
		}
	}
}

func isHeld(task workload.Task) bool {
	return task.Activity == workload.Preload || task.Activity == workload.Recache
}

func (n *node) startJob(task workload.Task) {
	n.lastID++
	n.jobs[n.lastID] = &job{Task: task, id: n.lastID, startedAt: n.now}
	n.name = n.Names.AppendName(n.name[:0], task.File)
	request := wire.Request{Type: wire.RequestLock, ID: n.lastID, Name: n.name, Modes: task.Modes}
	if isHeld(task) {
		request.Flags = wire.FlagNotify
	} else if task.IsTry {
		request.Flags = wire.FlagTry
	}
	if n.allowsDelegation {
		request.Flags |= wire.FlagAllowDelegation
	}
	n.sendRequest(&request)
}

func (n *node) handleEvent(event wire.Event) {
	switch current := n.jobs[event.ID]; {
	case event.Type == wire.EventBlocking:
		n.revokeLock(event.Handle)
	case event.Type == wire.EventGranted:
		n.handleGrant(current, &event)
	case event.Type != wire.EventFailed:
	case event.Status == wire.StatusMemoryLimit && isHeld(current.Task):
		n.refusedCount++
		n.schedule(time.Duration(event.RetryMilliseconds)*time.Millisecond, func() {
			n.finishJob(current)
			n.startJob(current.Task)
		})
	case event.Status == wire.StatusMemoryLimit:
		n.refusedCount++
		n.finishJob(current)
	default:
		n.finishJob(current)
	}
}

func (n *node) handleGrant(current *job, event *wire.Event) {
	n.countGrant(current, event.Path)
	if current.isConverted {
		n.schedule(current.Hold, func() { n.finishJob(current) })
		return
	}
	grants := event.Grants[:]
	for kind, mode := range current.Modes {
		if mode == resource.NoMode {
			continue
		}
		handle := grants[0].Handle
		if grants = grants[1:]; !isHeld(current.Task) {
			current.handles[kind] = handle
			continue
		}
		n.heldLocks = append(n.heldLocks, make([]uint64, max(int(handle)+1-len(n.heldLocks), 0))...)
		n.heldLocks[handle] = uint64(current.File)<<8 | uint64(kind)<<4 | uint64(mode)<<1 | 1
	}
	if isHeld(current.Task) {
		n.finishJob(current)
	} else {
		n.schedule(current.Hold, func() { n.advanceJob(current) })
	}
}

func (n *node) advanceJob(current *job) {
	if current.NextMode == resource.NoMode || current.Modes[resource.Write].Covers(current.NextMode) {
		n.finishJob(current)
		return
	}
	current.isConverted = true
	n.sendRequest(&wire.Request{
		Type: wire.RequestConvert, ID: current.id, Handle: current.handles[resource.Write], Mode: current.NextMode,
	})
}

func (n *node) finishJob(current *job) {
	for _, handle := range current.handles {
		if handle != 0 {
			n.sendRequest(&wire.Request{Type: wire.RequestUnlock, Handle: handle})
		}
	}
	delete(n.jobs, current.id)
}

// revokeLock releases a held lock, and takes it again later.
func (n *node) revokeLock(handle uint32) {
	packed := n.heldLocks[handle]
	if packed == 0 {
		return // The notification is a repetition.
	}
	n.heldLocks[handle] = 0
	n.sendRequest(&wire.Request{Type: wire.RequestUnlock, Handle: handle})
	modes := workload.SelectKind(resource.Kind(packed>>4&15), resource.Mode(packed>>1&7))
	n.schedule(n.generator.GenerateRecacheDelay(), func() {
		n.startJob(workload.Task{Activity: workload.Recache, File: workload.File(packed >> 8), Modes: modes})
	})
}
