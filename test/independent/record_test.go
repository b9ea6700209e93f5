package independent

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// The event types that clients record.
const (
	eventCall       = "call"       // before a request is sent
	eventQueued     = "queued"     // after its ticket has arrived
	eventGrant      = "grant"      // after its grant has arrived
	eventFail       = "fail"       // after its error has arrived
	eventUse        = "use"        // Time is read first, then the shared file is written, then Valid is read
	eventRelease    = "release"    // before the mode is given up
	eventReleased   = "released"   // after the daemon has confirmed that
	eventLost       = "lost"       // after the connection has ended
	eventSuspension = "suspension" // after a burst client has found its node suspended
	eventDump       = "dump"       // Count entries of Resource that must not exist
	eventProbes     = "probes"     // Count try-locks of a bulk client have failed with ErrWouldBlock
	eventBlocking   = "blocking"   // after a notification that the lock, which request ID took, blocks a waiter for Mode
	eventReclaim    = "reclaim"    // after a notification that asks for that lock
	eventMember     = "member"     // after WatchMembership has reported the change Detail in epoch Count
	eventWrite      = "write"      // one line of a shared file; Count is its line number
	eventAppend     = "append"     // after Client has appended a line to the file on the mount
	eventRead       = "read"       // from Start to Time, Client read that file and found LineCounts
)

// The event types that the harness records.
const (
	eventKill       = "kill"       // before Client is sent SIGKILL
	eventExit       = "exit"       // a daemon has exited with status Count; Error is the cause, if the harness was
	eventFence      = "fence"      // the fence agent or post_fence_command has run for Node
	eventFault      = "fault"      // before a fault is injected
	eventAudit      = "audit"      // from Start to Time all nodes were active and the harness waited for answers
	eventResumption = "resumption" // Node, and no other, failed at Start
	eventMemory     = "memory"     // one sample of a daemon's memory, requested at Start; Count is its unmastered_count
	eventPressure   = "pressure"   // from Start to Time, each sample of Daemon was above its shed watermark
	eventInterrupt  = "interrupt"  // a further fault begins while Count shards and groups are in recovery
)

// The values of event.Error in an eventFail.
const (
	errorWouldBlock  = "would-block"
	errorDeadlock    = "deadlock"
	errorMemory      = "memory"
	errorCanceled    = "canceled"
	errorClosed      = "closed"
	errorUnavailable = "unavailable"
)

// event is one line of a record. Times are nanoseconds of CLOCK_MONOTONIC, which all processes share.
type event struct {
	Type      string
	Time      int64
	Start     int64  `json:",omitempty"`
	Client    string `json:",omitempty"`
	Node      int    `json:",omitempty"`
	Daemon    int    `json:",omitempty"` // process ID of the client's daemon, or of the one that has exited
	Interface string `json:",omitempty"` // "go", "python", "run", "mount", "bulk", "burst", "pressure", "early" or "late"
	Embedded  bool   `json:",omitempty"` // the client runs in its node's process
	Worker    bool   `json:",omitempty"` // the memory sample is of a worker

	ID          string `json:",omitempty"` // identifies a request, and then the mode that it holds
	Resource    string `json:",omitempty"`
	Mode        string `json:",omitempty"`
	Try         bool   `json:",omitempty"`
	Deadline    int64  `json:",omitempty"` // earliest time at which the request is canceled
	Parent      string `json:",omitempty"` // the request whose mode this one converts
	Downgrade   bool   `json:",omitempty"`
	Demote      bool   `json:",omitempty"` // in a call, DemoteOnDeadlock; in a grant, WasDemoted
	Async       bool   `json:",omitempty"` // the lock is taken, converted and released with the asynchronous methods
	Invalidate  bool   `json:",omitempty"` // the release follows InvalidateValue
	Reclaimable bool   `json:",omitempty"`
	Delegable   bool   `json:",omitempty"` // the request has AllowDelegation and a mode to which that applies
	Holding     string `json:",omitempty"` // the resource that the request's owner holds meanwhile
	WithValue   bool   `json:",omitempty"`
	Retained    bool   `json:",omitempty"` // an NL lock has been held since before the value block was stored
	Master      int    `json:",omitempty"` // the node to which the group has been pinned since then

	Ticket     uint64 `json:",omitempty"`
	Sequence   uint64 `json:",omitempty"`
	Value      uint64 `json:",omitempty"` // valid value block that was read or is stored; zero for none
	Valid      bool   `json:",omitempty"`
	Error      string `json:",omitempty"`
	RetryAfter int64  `json:",omitempty"`

	Count         int    `json:",omitempty"`
	Detail        string `json:",omitempty"`
	Harmless      bool   `json:",omitempty"` // the fault must revoke no lock
	KeepsLocks    bool   `json:",omitempty"` // the fault is one of restartFaults
	PeakBytes     int64  `json:",omitempty"`
	CapBytes      int64  `json:",omitempty"`
	ResidentBytes int64  `json:",omitempty"`

	LineCounts map[string]int `json:",omitempty"` // by the client that appended the lines
}

func readClock() int64 {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err)
	}
	return now.Nano()
}

var (
	openFiles      = map[string]*os.File{}
	openFilesMutex sync.Mutex
)

// openForAppend returns a file that stays open until the process exits.
func openForAppend(path string) *os.File {
	openFilesMutex.Lock()
	defer openFilesMutex.Unlock()
	if openFiles[path] == nil {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		if err != nil {
			panic(err)
		}
		openFiles[path] = file
	}
	return openFiles[path]
}

// appendEvent adds entry to the file at path with one write, so that it survives SIGKILL.
func appendEvent(path string, entry event) {
	if entry.Time == 0 {
		entry.Time = readClock()
	}
	line, err := json.Marshal(entry)
	if err != nil {
		panic(err)
	}
	// The leading newline separates this line from one that SIGKILL has cut at a page boundary.
	if _, err := fmt.Fprintf(openForAppend(path), "\n%s", line); err != nil {
		panic(err)
	}
}

// recorder writes one process's events, and the shared files, below directory.
type recorder struct {
	directory string
	name      string
}

func (r recorder) recordEvent(entry event) {
	appendEvent(filepath.Join(r.directory, r.name+".events"), entry)
}

// recordUse appends to the file that resource protects, and records whether isValid held afterwards.
func (r recorder) recordUse(id, resource string, isValid func() bool) {
	now := readClock()
	appendEvent(filepath.Join(r.directory, url.QueryEscape(resource)+".shared"), event{Type: eventWrite, Time: now, ID: id})
	r.recordEvent(event{Type: eventUse, Time: now, ID: id, Valid: isValid()})
}

// readEvents passes every complete event below directory to visit.
func readEvents(directory string, visit func(event)) error {
	files, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), ".events") && !strings.HasSuffix(file.Name(), ".shared") {
			continue
		}
		content, err := os.ReadFile(filepath.Join(directory, file.Name()))
		if err != nil {
			return err
		}
		lineNumber := 0
		for line := range bytes.SplitSeq(content, []byte("\n")) {
			lineNumber++
			if !bytes.HasSuffix(line, []byte("}")) {
				continue
			}
			var entry event
			if err := json.Unmarshal(line, &entry); err != nil {
				return fmt.Errorf("%s line %d: %w", file.Name(), lineNumber, err)
			}
			if entry.Type == eventWrite {
				entry.Count = lineNumber
			}
			visit(entry)
		}
	}
	return nil
}
