package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// A dump can have thousands of entries, so few run at a time: that bounds
	// their memory and the length of a loop iteration.
	maxRunningDumpCount = 4
	maxQueuedDumpCount  = 256
)

// dumpQueue limits the dumps that run at a time. Daemon.mutex guards it.
type dumpQueue struct {
	daemon       *Daemon
	queued       []queuedDump
	runningCount int
}

// queuedDump is an AdminLocks or AdminRanges request that waits for its turn.
type queuedDump struct {
	call    adminCall
	request *wire.AdminRequest
}

func (q *dumpQueue) dumpLocks(call adminCall, request *wire.AdminRequest) {
	switch {
	case !q.daemon.checkResource(call, request):
	case len(q.queued) == maxQueuedDumpCount:
		call.fail(wire.StatusUnavailable, fmt.Errorf("more than %d lock dumps are waiting: try again", maxQueuedDumpCount))
	default:
		q.queued = append(q.queued, queuedDump{call, request})
		q.startDumps()
	}
}

func (q *dumpQueue) dumpRanges(call adminCall, request *wire.AdminRequest) {
	isModeValid := request.Mode == resource.PR || request.Mode == resource.EX
	if !isModeValid || request.Range == nil || request.Range.Start > request.Range.Last {
		call.fail(wire.StatusInvalid,
			fmt.Errorf("mode is %v and range is %+v: expected PR or EX, and start <= last", request.Mode, request.Range))
		return
	}
	q.dumpLocks(call, request)
}

func (q *dumpQueue) startDumps() {
	d := q.daemon
	for len(q.queued) > 0 && q.runningCount < min(maxRunningDumpCount+d.engine.CountStalledDumps(), maxQueuedDumpCount) {
		call, request := q.queued[0].call, q.queued[0].request
		q.queued = slices.Delete(q.queued, 0, 1)
		q.runningCount++
		finishDump := func(dump wire.LockDump, err error) {
			finishCall := func(payload []byte, err error) {
				call.finish(payload, err)
				q.runningCount--
				q.startDumps()
			}
			if err == nil && len(dump.Granted)+len(dump.Waiting) == 0 && len(q.queued) == 0 { // A goroutine would cost more than the answer.
				finishCall(json.Marshal(dump))
				return
			}
			viewer := call.client.getViewer()
			d.computeAnswer(func(context.Context) (any, error) {
				viewer.presentEntries(dump.Granted, dump.Waiting)
				return dump, err
			}, finishCall)
		}
		if request.Command == wire.AdminLocks {
			d.engine.DumpLocks(request.Lockspace, request.Name, request.Kind, finishDump)
			continue
		}
		if !call.client.hasSession { // It owns no range, and its session number may be another client's.
			request.Range.Owner = 0
		}
		d.engine.DumpRanges(call.client.session, request.Lockspace, request.Name, request.Kind, *request.Range,
			request.Mode, finishDump)
	}
}
