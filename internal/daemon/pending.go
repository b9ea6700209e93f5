package daemon

import (
	"cmp"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// The lengths of the events that answer a request; see docs/protocol.md.
	grantedEventLength = 11
	grantLength        = 13
	queuedEventLength  = 30
)

type pendingFlags uint8

const (
	pendingDeferred pendingFlags = 1 << iota // The engine does not have the request yet.
	pendingInFlight                          // Its ticket or its answer will remove it from the window.
	pendingConversion
	pendingReportsQueued
)

// pendingRequest is a lock or conversion request between its arrival and its answer.
type pendingRequest struct {
	arrivalTime time.Duration
	// frameOffset locates a deferred request in the client's frameQueue.
	frameOffset uint32
	// period is the inFlightPeriod in which the engine got the request.
	period uint16
	flags  pendingFlags
}

// pendingRequests holds the unanswered requests of one client.
type pendingRequests struct {
	requestTable
	// heldReplayCount is the number of unanswered replays of held locks, which are not in the table.
	heldReplayCount int
	// maxAnswerLength is the most output that one of the requests can cause.
	maxAnswerLength int
	// arrivals has one element for each second in which some of the requests arrived, in ascending order.
	arrivals []arrivalCount
}

type arrivalCount struct {
	firstTime time.Duration
	count     int
}

func (p *pendingRequests) countUnanswered() int { return p.count + p.heldReplayCount }

func (p *pendingRequests) addRequest(request *wire.Request, added pendingRequest) {
	p.insertRequest(request.ID, added)
	p.maxAnswerLength = max(p.maxAnswerLength, computeAnswerLength(request))
	last := len(p.arrivals) - 1
	if last >= 0 && compareArrivalSecond(p.arrivals[last], added.arrivalTime) == 0 {
		p.arrivals[last].count++
	} else {
		p.arrivals = append(p.arrivals, arrivalCount{firstTime: added.arrivalTime, count: 1})
	}
}

func (p *pendingRequests) removeRequest(id uint32, removed pendingRequest) {
	p.deleteRequest(id)
	if p.countUnanswered() == 0 {
		p.maxAnswerLength = 0
	}
	index := len(p.arrivals) - 1
	if removed.arrivalTime < p.arrivals[index].firstTime {
		index, _ = slices.BinarySearchFunc(p.arrivals, removed.arrivalTime, compareArrivalSecond)
	}
	p.arrivals[index].count--
	if p.arrivals[index].count == 0 {
		p.arrivals = slices.Delete(p.arrivals, index, index+1)
	}
}

func compareArrivalSecond(arrival arrivalCount, arrivalTime time.Duration) int {
	return cmp.Compare(arrival.firstTime/time.Second, arrivalTime/time.Second)
}

// getLongestWait returns the age of the oldest request. It can be too high by less than a second.
func (p *pendingRequests) getLongestWait(now time.Duration) time.Duration {
	if len(p.arrivals) == 0 {
		return 0
	}
	return now - p.arrivals[0].firstTime
}

// countBytes includes the answers, so that a client that does not read them has already paid for their buffers.
func (p *pendingRequests) countBytes() int64 {
	return int64(p.peakCount*pendingRequestBytes + p.countUnanswered()*p.maxAnswerLength)
}

// computeAnswerLength returns the length of the events that a successful request causes.
func computeAnswerLength(request *wire.Request) int {
	lockLength := grantLength
	if request.Flags&wire.FlagReportQueued != 0 {
		lockLength += queuedEventLength
	}
	if request.Type == wire.RequestConvert {
		return grantedEventLength + lockLength + len(resource.Value{})
	}
	if request.Flags&wire.FlagValue != 0 {
		lockLength += len(resource.Value{})
	}
	length := grantedEventLength
	for _, mode := range request.Modes {
		if mode != resource.NoMode {
			length += lockLength
		}
	}
	return length
}

// compactRequests runs at least with each lease renewal, which visits every client anyway.
func (c *client) compactRequests() {
	c.pending.compact()
	c.deferred.compact()
	c.updateCharges()
}
