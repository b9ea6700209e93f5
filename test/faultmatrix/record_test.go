package faultmatrix

import (
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

// The event types that the matrix adds to a history. A history.EventStopped follows every exit of a daemon.
const (
	// eventFault marks the start of Node's fault.
	eventFault history.EventType = "fault"
	// eventDeath reports that Node has lost its power or its whole network, until the fault ends.
	eventDeath history.EventType = "death"
	// eventAgentRan reports that a daemon has had the fence agent power off Node.
	eventAgentRan history.EventType = "agent"
	// eventDemoted reports that a coordinator has demoted Node.
	eventDemoted history.EventType = "demoted"
)

// recorder writes one event file.
type recorder struct {
	clock history.Clock
	log   *history.EventLog
}

// newClock returns the wall clock, or the kernel's boot clock if uncertainty is zero.
func newClock(uncertainty time.Duration) history.Clock {
	if uncertainty == 0 {
		return history.Clock{}
	}
	return history.NewWallClock()
}

func openRecorder(pathPrefix string, clockUncertainty time.Duration) (*recorder, error) {
	log, err := history.OpenLog[history.Event](pathPrefix + history.EventSuffix)
	return &recorder{newClock(clockUncertainty), log}, err
}

func (r *recorder) recordEvent(eventType history.EventType, node int) {
	r.log.Append(history.Event{Type: eventType, Time: r.clock.Now(), Node: uint32(node)})
}

// recordOutage makes the waits that are in progress between startTime and now count from now.
func (r *recorder) recordOutage(startTime time.Duration) {
	r.log.Append(history.Event{Type: history.EventOutage, Time: startTime, End: r.clock.Now()})
}

func (r *recorder) recordMemory(status loftlock.ClusterStatus) {
	for _, node := range status.Nodes {
		if node.Engine != nil {
			r.log.Append(history.Event{
				Type: history.EventMemory, Time: r.clock.Now(), Node: node.Node,
				PeakBytes: node.Engine.PeakBytes, CapBytes: node.CapBytes,
			})
		}
	}
}

// request is a lock request or a conversion, and its outcome.
type request struct {
	node     int
	resource uint64
	// endTime is the time of the answer or, without one, the last time at which the client ran.
	startTime, endTime time.Duration
	isGranted          bool
}

func (r request) isProbe() bool    { return r.resource >= firstProbeResource }
func (r request) isResident() bool { return r.resource < firstContendedResource }

// record is what a history says about fences and waits.
type record struct {
	// events is in order of time.
	events   []history.Event
	requests []request
}

func readRecord(directory string) (r record, err error) {
	if r.events, err = history.ReadEvents(directory); err != nil {
		return r, err
	}
	paths, err := history.ListFiles(directory, history.SessionSuffix)
	if err != nil {
		return r, err
	}
	for _, path := range paths {
		requests, err := readRequests(path)
		if err != nil {
			return r, err
		}
		r.requests = append(r.requests, requests...)
	}
	return r, nil
}

func readRequests(sessionPath string) (requests []request, err error) {
	reader, err := history.Open(sessionPath)
	if err != nil {
		return nil, err
	}
	indexByLock := map[uint64]int{}
	for reader.Next() {
		switch entry := reader.Record; entry.Type {
		case history.Request:
			indexByLock[entry.Lock] = len(requests)
			requests = append(requests, request{
				node: int(reader.Session.Node), resource: entry.Resource,
				startTime: entry.Time, endTime: max(entry.Time, reader.Session.AliveUntil),
			})
		case history.Granted, history.Failed:
			answered := &requests[indexByLock[entry.Lock]]
			answered.endTime, answered.isGranted = entry.Time, entry.Type == history.Granted
		}
	}
	return requests, reader.Close()
}
