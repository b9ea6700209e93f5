package faultmatrix

import (
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

// The flags of a run on separate machines, whose faults the operator injects.
var (
	nodeDirectory    = flag.String("node-directory", "", "TestOneMachine: this node's directory from init --in-place")
	nodeNumber       = flag.Int("node", 0, "TestOneMachine: this node's number")
	clockUncertainty = flag.Duration("clock-uncertainty", 100*time.Millisecond,
		"TestOneMachine: bound on the difference of the machines' wall clocks")
	historyDirectory = flag.String("history", "", "directory that TestOneMachine writes and TestCollectedHistory reads")
	faultyNodeFlag   = flag.Int("faulty-node", 0, "TestCollectedHistory: the node that may be fenced")
	linkPeerFlag     = flag.Int("link-peer", 0, "TestCollectedHistory: the other end of a single broken link")
	waitLimitFlag    = flag.Duration("wait-limit", history.ResumptionLimit,
		"TestCollectedHistory: the longest wait of a healthy node")
)

// maxSessionsPerRun is far above the number of times that a fault restarts a client.
const maxSessionsPerRun = 1000

// TestOneMachine runs one node and its load until SIGTERM.
func TestOneMachine(t *testing.T) {
	if *nodeDirectory == "" {
		t.Skip("needs -node-directory, -node and -history")
	}
	requireNoError(t, os.MkdirAll(*historyDirectory, 0o755))
	pathPrefix := filepath.Join(*historyDirectory, fmt.Sprint("node-", *nodeNumber))
	events, err := openRecorder(pathPrefix, *clockUncertainty)
	requireNoError(t, err)
	m := &machine{
		t: t, number: *nodeNumber, directory: *nodeDirectory, logPath: pathPrefix + ".log", recorder: events,
		binaryCommand: []string{getBinaryPath(t)}, setAttached: func(bool) error { return nil },
		settings: clientSettings{
			NodeCount:        *defaultNodeCount,
			HistoryDirectory: *historyDirectory,
			Seed:             *seed,
			ClockUncertainty: *clockUncertainty,
		},
	}
	// After a power loss, the directory has the sessions of the previous run.
	sessionPaths, err := history.ListFiles(*historyDirectory, history.SessionSuffix)
	requireNoError(t, err)
	m.settings.SessionIndex = len(sessionPaths) * maxSessionsPerRun

	running, stop := signal.NotifyContext(t.Context(), syscall.SIGTERM)
	defer stop()
	m.enableBoot()
	defer m.powerOff()
	<-running.Done()

	status, err := waitUntilAllActive(m, *defaultNodeCount)
	reportError(t, err)
	events.recordMemory(status)
	m.stopLoad()
	time.Sleep(answerTimeout) // The other machines' clients may still need this daemon.
	reportError(t, events.log.Close())
}

// TestCollectedHistory checks the files that TestOneMachine has written on all machines.
func TestCollectedHistory(t *testing.T) {
	if *historyDirectory == "" || *nodeDirectory != "" {
		t.Skip("needs -history without -node-directory")
	}
	expected := expectation{faultyNode: *faultyNodeFlag, linkPeer: *linkPeerFlag, waitLimit: *waitLimitFlag}
	outcome, err := checkHistory(t.Context(), *historyDirectory, expected)
	requireNoError(t, err)
	outcome.Cell = filepath.Base(*historyDirectory)
	reportResult(t, outcome)
}
