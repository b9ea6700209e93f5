package soak

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

const (
	// fileNameCount is several times the size at which a fragment is sealed.
	fileNameCount = 16000
	// directoryPeriod is the time in which all nodes fill one directory and empty it.
	directoryPeriod = 8 * time.Second
	// residentAllowance is the documented resident memory of a daemon beyond its cap.
	residentAllowance = 32 << 20
)

// listFileNames returns up to fileNameCount distinct names of installed files.
func listFileNames() []string {
	names := map[string]bool{}
	_ = filepath.WalkDir("/usr", func(path string, _ fs.DirEntry, _ error) error { // The callback returns no error.
		names[filepath.Base(path)] = true
		if len(names) == fileNameCount {
			return fs.SkipAll
		}
		return nil
	})
	return slices.Sorted(maps.Keys(names))
}

// chooseFileName returns a name in the directory that all nodes use in this directoryPeriod.
// One directory is refilled while it is still sealed. The others are idle until their seals have ended.
func (w *worker) chooseFileName() string {
	directories := []string{
		"/assets/", "/source/tree/", "/assets/", "/home/renders/", "/textures/", "/assets/", "/tools/", "/sound/", "/",
	}
	return directories[getTime()/int64(directoryPeriod)%int64(len(directories))] + chooseElement(w.fileNames...)
}

// runDirectories holds thousands of names of one directory together with the other nodes. Try-locks cannot deadlock.
func runDirectories(s *session) {
	for s.sleepFor(directoryPeriod - time.Duration(getTime())%directoryPeriod) {
		if s.isIdle() {
			continue
		}
		// After a delay, runFiles has delegations in the fragment when it is sealed.
		if getTime()/int64(directoryPeriod)%2 == 0 {
			time.Sleep(directoryPeriod / 4)
		}
		var holders sync.WaitGroup
		allowsDelegation := rand.N(2) == 0
		rareMode := chooseElement(loftlock.PR, loftlock.EX)
		for range fileNameCount / *nodeCount {
			mode := chooseElement(loftlock.PR, loftlock.PR, loftlock.CR, rareMode)
			request := s.newOperation(s.chooseFileName(), mode)
			request.AllowsDelegation = allowsDelegation
			request.sendLock(loftlock.NoWait())
			holders.Go(func() { request.holdAndRelease(directoryPeriod/8 + rand.N(directoryPeriod/4)) })
		}
		holders.Wait()
	}
}

// runFiles waits for single names of that directory. Most requests read a few names, so that those are delegated.
func runFiles(s *session) {
	s.repeatStep(4, 30*time.Millisecond, func() {
		request := s.newOperation(s.chooseFileName(), loftlock.PR)
		request.AllowsDelegation = true
		isHot := rand.N(10**nodeCount) > 0
		if isHot {
			request.Name = filepath.Join(filepath.Dir(request.Name), s.fileNames[rand.N(16)*len(s.fileNames)/16])
		}
		if !isHot || rand.N(40**nodeCount) == 0 {
			request.Mode = loftlock.EX
		}
		request.sendLock().holdAndRelease(chooseHoldTime())
	})
}

// runFill takes long names until one is refused or they total 64 MiB: on node 1 at the start, and later on any node.
func runFill(s *session) {
	const batchSize, maxLockCount = 256, 16384
	padding := strings.Repeat("x", loftlock.MaxNameLength-32)
	fillMemory := func() {
		var holds []*operation
		for isFull := false; !isFull && len(holds) < maxLockCount; {
			var batch []*operation
			for range batchSize {
				request := s.newOperation(fmt.Sprintf("fill%xx", rand.Uint64()), loftlock.EX)
				target := loftlock.Resource{Name: request.Name + padding}
				request.setRequest(s.client.LockAsync(target, request.Mode, request.handleResult))
				batch = append(batch, request)
			}
			batch = slices.DeleteFunc(batch, func(request *operation) bool { return !request.waitForAnswer() })
			holds = append(holds, batch...)
			isFull = len(batch) < batchSize
		}
		var holders sync.WaitGroup
		for _, hold := range holds {
			holders.Go(func() { hold.holdAndRelease(time.Second) })
		}
		holders.Wait()
	}
	if s.node == 1 {
		fillMemory()
	}
	s.repeatStep(1, scaleDelay(4*time.Minute), fillMemory)
}

func runMemorySamples(s *session) {
	for s.sleepFor(5 * pollInterval) {
		status, err := s.client.GetNodeStatus(s.loadContext)
		if err == nil && status.Engine != nil && status.Process != nil {
			s.recordMemory("lock memory", status.Engine.PeakBytes, status.CapBytes)
			s.recordMemory("resident memory", status.Process.PeakResidentBytes, status.CapBytes+residentAllowance)
		}
	}
}

func (s *session) recordMemory(name string, peakBytes, limitBytes int64) {
	sample := s.newRecord(name, loftlock.NL)
	sample.Outcome = measured
	sample.Value = uint64(peakBytes)
	sample.Limit = uint64(limitBytes)
	s.addRecord(sample)
}
