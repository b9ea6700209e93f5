package soak

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/lockcache"
)

var workloads = map[string]func(*session){
	"queue": runQueue, "conversion": runConversions, "reader": runReaders, "writer": runWriter, "cache": runCache,
	"holder": runHolder, "probe": runProbe, "remaster": runRemastering, "range": runRanges, "owner": runRangeOwners,
	"directory": runDirectories, "file": runFiles, "fill": runFill, "memory": runMemorySamples,
}

var (
	allModes   = []loftlock.Mode{loftlock.NL, loftlock.CR, loftlock.CW, loftlock.PR, loftlock.PW, loftlock.EX}
	queueNames = []string{"/shots/a/beauty.1001.exr", "/shots/a/beauty.1002.exr", "/shots/b/comp.nk", "license"}
	valueNames = []string{"/values/depth.0007.exr", "/values/edit.otio", "counter"}
	hotNames   = []string{"/show/config.ocio", "/show/package.py", "/plates/bg.1001.exr", "/plates/bg.1002.exr"}
	cacheNames = []string{"/cached/index", "/cached/tile.1001.tx", hotNames[0]}
)

// runQueue contends in all six modes, with try-locks and cancellations.
func runQueue(s *session) {
	s.repeatStep(3, scaleDelay(30*time.Millisecond), func() {
		request := s.newOperation(chooseElement(queueNames...), chooseElement(allModes...))
		request.AllowsDelegation = rand.N(2) == 0
		var options []loftlock.Option
		switch rand.N(5) {
		case 0:
			options = append(options, loftlock.NoWait())
		case 1:
			request.cancelDelay = 1 + rand.N(3*time.Millisecond)
		}
		request.sendLock(options...).holdAndRelease(chooseHoldTime())
	})
}

// runConversions reads value blocks in every mode. Each writer stores its sequence number or invalidates the block.
func runConversions(s *session) {
	for _, name := range valueNames {
		for !s.newOperation(name, loftlock.NL).sendLock().waitForAnswer() {
			if !s.sleepFor(pollInterval) {
				return
			}
		}
	}
	nullLockTime := getTime()
	s.repeatStep(2, scaleDelay(40*time.Millisecond), func() {
		hold := s.newOperation(chooseElement(valueNames...), chooseElement(allModes...))
		hold.NullLockTime = nullLockTime
		if !hold.sendLock(loftlock.WithValue()).waitForAnswer() {
			return
		}
		hold.exchangeValue()
		if !isWriter(hold.Mode) && rand.N(2) == 0 {
			if next := hold.sendConversion(chooseElement(loftlock.PW, loftlock.EX)); next.waitForAnswer() {
				hold.extendHold(hold.lock)
				hold.ValidTime = min(hold.ValidTime, next.AnswerTime)
				s.recordRelease(hold.record)
				hold = next
				hold.exchangeValue()
			}
		}
		if isWriter(hold.Mode) && rand.N(2) == 0 {
			hold.extendHold(hold.lock)
			next := hold.sendConversion(chooseElement(loftlock.NL, loftlock.CR, loftlock.CW, loftlock.PR))
			if next.waitForAnswer() {
				if next.Sequence != hold.Sequence {
					s.recordError(hold.Name, fmt.Errorf("a down-conversion changed sequence number %d", hold.Sequence))
				}
				s.recordRelease(hold.record)
				hold = next
				hold.IsRetained = true
				time.Sleep(chooseHoldTime())
			}
		}
		hold.releaseLock()
	})
}

func encodeValue(number uint64) loftlock.Value {
	return loftlock.Value(bytes.Repeat(binary.BigEndian.AppendUint64(nil, number), loftlock.ValueSize/8))
}

func (o *operation) exchangeValue() {
	value, isValid := o.lock.Value()
	o.Value = binary.BigEndian.Uint64(value[:])
	o.HasValidValue = isValid
	if isValid && value != encodeValue(o.Value) {
		o.session.recordError(o.Name, fmt.Errorf("value block %x is torn", value))
	}
	o.InvalidatesValue = isWriter(o.Mode) && rand.N(20) == 0
	if o.InvalidatesValue {
		o.session.recordError(o.Name, o.lock.InvalidateValue())
	} else if isWriter(o.Mode) {
		o.session.recordError(o.Name, o.lock.SetValue(encodeValue(o.Sequence)))
	}
	time.Sleep(chooseHoldTime())
}

// runReaders pipelines shared requests that allow delegation.
func runReaders(s *session) {
	const pipelineDepth = 24
	s.repeatStep(1, 80*time.Millisecond, func() {
		var holders sync.WaitGroup
		holdTime := chooseHoldTime()
		s.client.BeginBatch()
		for range pipelineDepth {
			request := s.newOperation(chooseElement(hotNames...), chooseElement(loftlock.PR, loftlock.PR, loftlock.CR))
			request.AllowsDelegation = true
			request.sendLock()
			holders.Go(func() { request.holdAndRelease(holdTime) })
		}
		s.client.EndBatch()
		holders.Wait()
	})
}

// runWriter causes recalls, with requests that conflict or need their own sequence number.
func runWriter(s *session) {
	s.repeatStep(1, scaleDelay(3*time.Second), func() {
		request := s.newOperation(chooseElement(hotNames...), chooseElement(allModes...))
		request.sendLock().holdAndRelease(chooseElement(time.Millisecond, 150*time.Millisecond))
	})
}

// runCache pins locks in a cache that is too small for all of cacheNames.
func runCache(s *session) {
	options := []loftlock.Option{loftlock.AllowDelegation()}
	cache := lockcache.New(s.client, lockcache.Config{MaxLockCount: len(cacheNames) - 1, Options: options})
	s.repeatStep(3, scaleDelay(30*time.Millisecond), func() {
		hold := s.newRecord(chooseElement(cacheNames...), loftlock.PR)
		if hold.Name != hotNames[0] && rand.N(10) == 0 {
			hold.Mode = loftlock.EX
		}
		hold.IsRetained = true
		pin, err := cache.Pin(s.ctx, loftlock.Resource{Name: hold.Name}, hold.Mode)
		hold.setAnswer(err)
		if err == nil {
			hold.Sequence = pin.Sequence()
			time.Sleep(chooseHoldTime())
			hold.extendHold(pin)
			pin.Unpin()
		}
		s.addRecord(hold)
	})
	s.recordError("cache", cache.Close(s.ctx))
}

func getRetainedName(node int) string { return fmt.Sprintf("/retained/node%d/lock", node) }

// runHolder keeps one EX lock for as long as its connection lasts, and records each interval of that hold.
func runHolder(s *session) {
	hold := s.newOperation(getRetainedName(s.node), loftlock.EX).sendLock()
	if !hold.waitForAnswer() {
		return
	}
	for s.sleepFor(pollInterval) {
		hold.extendHold(hold.lock)
		s.addRecord(hold.record)
		hold.IsRetained = true
		hold.AnswerTime = max(hold.AnswerTime, hold.ValidTime)
		hold.SendTime = hold.AnswerTime
		hold.QueueTime = 0
	}
}

// runProbe tries to take the locks of runHolder.
func runProbe(s *session) {
	s.repeatStep(2, pollInterval, func() {
		request := s.newOperation(getRetainedName(1+rand.N(*nodeCount)), loftlock.PR)
		request.sendLock(loftlock.NoWait()).holdAndRelease(0)
	})
}

// runRemastering moves groups that are in use to this node. No promise says that a move succeeds.
func runRemastering(s *session) {
	s.repeatStep(1, scaleDelay(2*time.Second), func() {
		names := chooseElement(queueNames, valueNames, hotNames, cacheNames, rangeNames,
			[]string{s.chooseFileName()}, []string{getRetainedName(1 + rand.N(*nodeCount))})
		move := s.newRecord(chooseElement(names...), loftlock.NL)
		if s.client.MoveGroup(s.loadContext, loftlock.Resource{Name: move.Name}, uint32(s.node)) == nil {
			move.Outcome = migrated
			s.addRecord(move)
		}
	})
}
