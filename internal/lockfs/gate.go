package lockfs

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// errRepeatRequest ends the wait for an advisory or enforced lock, which may last hours. The request then enters the gate again.
const errRepeatRequest = unix.ERESTART

// gate counts the work in progress, and parks new work during a handover. A task is work outside a request.
type gate struct {
	mutex                   sync.Mutex
	requestCount, taskCount int
	// opened is nil while the gate is open.
	opened chan struct{}
	// isFrozen says that the gate is closed and has no work in progress.
	isFrozen        bool
	parkedRequests  []fusedev.Request
	parkedTaskCount int
	waitContext     context.Context
	cancelWaits     context.CancelCauseFunc
}

// enterRequest precedes leaveRequest. isOwn says that a task waits for the request.
func (g *gate) enterRequest(request fusedev.Request, isOwn func() bool) {
	g.mutex.Lock()
	opened := g.opened
	if opened == nil || !g.isFrozen && isOwn() {
		g.requestCount++
		g.mutex.Unlock()
		return
	}
	g.parkedRequests = append(g.parkedRequests, request)
	g.mutex.Unlock()
	<-opened
}

func (g *gate) leaveRequest() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.requestCount--
}

// runTask parks task if the gate is closed, unless a request may wait for it.
func (g *gate) runTask(task func()) { g.runCounted(false, task) }

// runCounted parks a nested task, for which another task may wait, only if the gate is frozen.
func (g *gate) runCounted(isNested bool, task func()) {
	g.mutex.Lock()
	if opened := g.opened; g.isFrozen || opened != nil && !isNested && g.requestCount == 0 {
		g.parkedTaskCount++
		g.mutex.Unlock()
		<-opened
	} else {
		g.taskCount++
		g.mutex.Unlock()
	}
	defer func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.taskCount--
	}()
	task()
}

// getWaitContext returns a child of lifetime that interruptWaits ends.
func (g *gate) getWaitContext(lifetime context.Context) context.Context {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waitContext == nil {
		g.waitContext, g.cancelWaits = context.WithCancelCause(lifetime)
	}
	return g.waitContext
}

func (g *gate) interruptWaits() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waitContext != nil {
		g.cancelWaits(errRepeatRequest)
		g.waitContext = nil
	}
}

func (g *gate) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.opened = make(chan struct{})
}

// tryFreeze freezes a closed gate if both results are zero.
func (g *gate) tryFreeze() (requestCount, taskCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isFrozen = g.requestCount+g.taskCount == 0
	return g.requestCount, g.taskCount
}

// listParkedRequests returns a slice that is valid until open.
func (g *gate) listParkedRequests() []fusedev.Request {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.parkedRequests
}

func (g *gate) open() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.requestCount += len(g.parkedRequests)
	g.taskCount += g.parkedTaskCount
	close(g.opened)
	g.opened, g.isFrozen, g.parkedRequests, g.parkedTaskCount = nil, false, nil, 0
}

// handleGatedRequest is the fusedev.Handler.
func (fs *fileSystem) handleGatedRequest(request fusedev.Request, buffer []byte) (reply []byte) {
	if isBarrierLookup(request) {
		return request.EncodeFailure(unix.ENAMETOOLONG)
	}
	isOwn := func() bool {
		return fs.sizes.isOwnRequest(request.GetCaller().Pid) || fs.moves.isOwnThread(request.GetCaller().Pid)
	}
	for {
		fs.gate.enterRequest(request, isOwn)
		reply = fs.handleCountedRequest(request, buffer)
		fs.gate.leaveRequest()
		if fusedev.GetReplyError(reply) != errRepeatRequest {
			return reply
		}
	}
}
