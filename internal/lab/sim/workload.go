package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds the clients' random behavior.

// getCollidingStems returns the stems of two groups whose keys have the same 32-bit hash.
var getCollidingStems = sync.OnceValue(func() [2]string {
	stems := make(map[uint32]string)
	for index := 0; ; index++ {
		stem := fmt.Sprintf("/shot/%d/c", index)
		hash := hashName(stem + ".00")
		if other, exists := stems[hash]; exists {
			return [2]string{other, stem}
		}
		stems[hash] = stem
	}
})

// getSiblingLeaves returns leaves of several lengths. The first four have the same child in a sealed
// fragment, so that it is sealed in turn, and the first two also have the same file index.
var getSiblingLeaves = sync.OnceValue(func() (leaves []string) {
	var firstChild []byte
	var firstFile resource.File
	for index := 0; len(leaves) < 8; index++ {
		leaf := fmt.Sprintf("%sv%d.c", strings.Repeat("leaf_", len(leaves)*3), index)
		key, file := resource.AppendGroupKey(nil, nil, []byte("/tree/0/"+leaf), resource.DefaultGroupDigits)
		child := resource.AppendChild(key, file.Leaf)
		if len(leaves) == 0 {
			firstChild, firstFile = child, file
		}
		if len(leaves) >= 4 || bytes.Equal(child, firstChild) && (len(leaves) >= 2 || file.Index == firstFile.Index) {
			leaves = append(leaves, leaf)
		}
	}
	return leaves
})

// hashName returns the hash by which the engines find the directory of a name's group.
func hashName(name string) uint32 {
	key, _ := resource.AppendGroupKey(nil, nil, []byte(name), resource.DefaultGroupDigits)
	return resource.HashKey(key)
}

func (s *simulation) drawName() string {
	group := s.random.IntN(s.scenario.groupCount)
	stem := "/shot/" + string(rune('a'+group))
	if s.scenario.fragmentFileLimit != 0 && (group%2 == 1 || s.scenario.groupCount == 1) {
		return fmt.Sprintf("/tree/%d/%s", group, getSiblingLeaves()[s.random.IntN(s.scenario.leafCount)])
	}
	if s.scenario.hasHashCollision && group < 2 {
		stem = getCollidingStems()[group]
	}
	return fmt.Sprintf("%s.%02d", stem, s.random.IntN(s.scenario.filesInGroup))
}

func (s *simulation) drawFlags(flags ...wire.Flags) (drawn wire.Flags) {
	for _, flag := range flags {
		if s.random.IntN(3) == 0 {
			drawn |= flag
		}
	}
	if s.scenario.omitsValues {
		drawn &^= wire.FlagValue
	}
	return drawn
}

func (s *simulation) drawRareFlags() wire.Flags {
	const flags = wire.FlagIgnoreWaiters | wire.FlagNotifyTry | wire.FlagAllowDelegation
	return s.drawFlags(wire.FlagIgnoreWaiters, wire.FlagNotifyTry, wire.FlagAllowDelegation) & s.drawFlags(flags)
}

func (s *simulation) drawMode() resource.Mode {
	return resource.Mode(s.random.IntN(int(resource.EX) + 1))
}

func (s *simulation) drawReleaseOptions(lock *heldLock) releaseOptions {
	options := releaseOptions{flags: s.drawFlags(wire.FlagAcknowledge)}
	switch draw := s.random.IntN(16); {
	case !lock.mode.CanWriteValue() || lock.byteRange != nil:
	case s.scenario.omitsValues:
	case draw == 0:
		options.flags |= wire.FlagInvalidate
	case draw < 10:
		options.value = new(resource.Value)
		binary.LittleEndian.PutUint64(options.value[resource.ValueSize-8:], s.random.Uint64())
	}
	return options
}

// selectWrite returns the modes of a request for the write kind alone.
func selectWrite(mode resource.Mode) [resource.KindCount]resource.Mode {
	return selectKind(resource.Write, mode)
}

func selectKind(kind resource.Kind, mode resource.Mode) [resource.KindCount]resource.Mode {
	modes := [resource.KindCount]resource.Mode{resource.NoMode, resource.NoMode, resource.NoMode}
	modes[kind] = mode
	return modes
}

func (c *client) act() {
	s := c.simulation
	if c.missesEvents || c.node.predecessor != nil {
		return
	}
	if s.isFinishing || c.node.member.Draining || int(c.node.member.ID) <= s.scenario.passiveNodeCount {
		c.finish()
		return
	}
	lock := pick(s.random, c.locks, func(lock *heldLock) bool { return !lock.isFiller })
	switch draw := s.random.IntN(100); {
	case s.scenario.workload.hasOwners():
		c.actAsOwner(lock, draw)
	case s.scenario.workload == workloadPressure && draw%3 == 0:
		c.changeFillerLocks()
	case draw < 70 && len(c.requests) < 3 && s.random.IntN(100) < s.scenario.readPercent:
		c.read(lock)
	case draw < 35 && len(c.requests) < 3 && s.random.IntN(100) < s.scenario.rangePercent:
		flags := s.drawFlags(wire.FlagTry, wire.FlagNotify) | s.drawRareFlags()
		c.lockRange(s.drawName(), s.drawRange(), drawElement(s.random, resource.PR, resource.EX), flags, 0)
	case draw < 35 && len(c.requests) < 3:
		modes := selectWrite(s.drawMode())
		if draw < 10 {
			modes[0], modes[2] = s.drawMode(), drawElement(s.random, resource.NoMode, s.drawMode())
		}
		c.lock(s.drawName(), modes, s.drawFlags(wire.FlagTry, wire.FlagNotify, wire.FlagValue, wire.FlagValue,
			wire.FlagReclaimable)|s.drawRareFlags(), 0)
	case draw < 40:
		isCancelable := func(pending *request) bool { return !pending.isCanceled }
		if pending := pick(s.random, c.requests, isCancelable); pending != nil {
			c.cancel(pending)
		}
	case lock == nil:
	case draw < 70 && lock.conversion == nil:
		c.changeMode(lock, s.drawMode())
	case lock.conversion == nil || draw > 95:
		c.unlock(lock, s.drawReleaseOptions(lock))
	}
}

// read takes a shared lock that allows delegation, or releases lock if the client has many.
func (c *client) read(lock *heldLock) {
	s := c.simulation
	if len(c.locks) > s.random.IntN(4) && lock != nil && lock.conversion == nil {
		c.unlock(lock, s.drawReleaseOptions(lock))
		return
	}
	modes := selectWrite(drawElement(s.random, resource.PR, resource.PR, resource.CR, resource.NL))
	modes[resource.Open] = drawElement(s.random, resource.NoMode, resource.NoMode, resource.CR)
	name, flags := s.drawName(), s.drawFlags(wire.FlagTry, wire.FlagNotify)
	if !s.scenario.allowsDemotion || s.random.IntN(3) != 0 { // only the others have their sequence numbers compared
		flags |= wire.FlagAllowDelegation
	}
	c.lock(name, modes, flags, 0)
	for count := 0; count < s.scenario.maxBurstLength && s.random.IntN(4) != 0; count++ {
		drawElement(s.random, c.node.clients...).lock(name, modes, flags, 0)
	}
}

func (c *client) changeMode(lock *heldLock, mode resource.Mode) {
	if lock.byteRange != nil {
		mode = resource.PR
	}
	if s := c.simulation; lock.mode.Covers(mode) {
		c.downgrade(lock, mode, s.drawReleaseOptions(lock))
	} else {
		c.convert(lock, mode, s.drawFlags(wire.FlagTry)|s.drawRareFlags()&wire.FlagIgnoreWaiters)
	}
}

// actAsOwner takes up to three locks in any order. While it waits, it can only cancel.
func (c *client) actAsOwner(lock *heldLock, draw int) {
	s := c.simulation
	mode, isMixed := resource.EX, s.scenario.workload == workloadMixedDeadlock
	if isMixed {
		mode = drawElement(s.random, resource.PR, resource.PR, resource.EX, s.drawMode())
	}
	switch {
	case len(c.requests) > 0:
		if isMixed && draw < 4 && !c.requests[0].isCanceled {
			c.cancel(c.requests[0])
		}
	case len(c.locks) < 3 && draw < 60 && s.random.IntN(100) < s.scenario.rangePercent:
		c.lockRange(s.drawName(), s.drawRange(), drawElement(s.random, resource.PR, resource.EX), 0, 1)
	case len(c.locks) < 3 && draw < 60:
		c.lock(s.drawName(), selectWrite(mode), 0, 1)
	case lock == nil:
	case isMixed && draw%4 == 0:
		c.changeMode(lock, mode)
	default:
		c.unlock(lock, s.drawReleaseOptions(lock))
	}
}

// changeFillerLocks takes or releases a burst of shared locks whose purpose is to
// use memory. Try-locks on their names show whether they are still in force.
func (c *client) changeFillerLocks() {
	s := c.simulation
	switch draw := s.random.IntN(200); {
	case draw == 0:
		for _, neighbor := range c.node.clients {
			neighbor.unlockWhere(func(lock *heldLock) bool { return lock.isFiller })
		}
	case draw < 10:
		c.unlockWhere(func(lock *heldLock) bool { return lock.isFiller && s.random.IntN(8) == 0 })
	case draw < 30:
		c.lock(s.drawFillerStem()+".00", selectWrite(resource.EX), wire.FlagTry, 0)
	default:
		c.lockFillerGroup()
	}
}

func (s *simulation) drawFillerStem() string {
	return fmt.Sprintf("/filler/%s/%d", strings.Repeat("x", s.scenario.fillerNameLength),
		s.random.IntN(100+2000/s.scenario.fillerFileCount))
}

func (c *client) lockFillerGroup() {
	s := c.simulation
	if s.scenario.protectedNodeCount != 0 && !s.isProtected(c.node) {
		return
	}
	stem, flags, refusedCount := s.drawFillerStem(), s.drawFlags(wire.FlagValue), s.result.RefusedCount
	flags &= s.drawFlags(wire.FlagValue) // value copies would hide how much larger a master's records are
	if s.scenario.readPercent > 0 {
		flags |= wire.FlagAllowDelegation
	}
	for file := 0; file < s.scenario.fillerFileCount && s.result.RefusedCount == refusedCount; file++ {
		c.lock(fmt.Sprintf("%s.%02d", stem, file), selectWrite(resource.PR), flags|wire.FlagTry, 0)
	}
}

// fillCluster takes filler locks, without faults, until many have been refused.
func (s *simulation) fillCluster() {
	for s.result.RefusedCount < 200 {
		for _, member := range s.nodes {
			s.enter(member)
			for range 1 + 8/s.scenario.fillerFileCount {
				drawElement(s.random, member.clients...).lockFillerGroup()
			}
			s.runEngine(member)
		}
		s.settle()
		s.advanceTime(10 * time.Millisecond)
	}
}

// finish releases what the client may release. A lock that takes blocking
// notifications is kept until it gets one, for as long as anybody waits.
func (c *client) finish() {
	s := c.simulation
	if len(c.locks) == 0 || s.scenario.workload.hasOwners() && len(c.requests) > 0 {
		return
	}
	mustWait := s.isFinishing && s.scenario.workload != workloadPressure &&
		slices.ContainsFunc(s.listClients(), func(other *client) bool { return len(other.requests) > 0 })
	c.unlockWhere(func(lock *heldLock) bool {
		return lock.conversion == nil && (!mustWait || lock.flags&wire.FlagNotify == 0 || lock.isBlocking)
	})
}

func (c *client) unlockWhere(matches func(*heldLock) bool) {
	for _, lock := range slices.Clone(c.locks) {
		if matches(lock) {
			c.unlock(lock, c.simulation.drawReleaseOptions(lock))
		}
	}
}
