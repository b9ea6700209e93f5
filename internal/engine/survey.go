package engine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A survey is how a directory learns who masters the groups of its incomplete
// shards, and who has records in the groups whose master died. It asks every
// member, by shard and by hash, so it does not depend on cached locations. A
// later survey replaces an unfinished one.

type surveyPhase uint8

const (
	surveyIdle surveyPhase = iota
	surveyScanning
	surveyAsking
)

// surveyPart says what a MessageSurvey carries.
type surveyPart = uint8

const (
	surveyShards surveyPart = iota // 32-bit shard indexes
	surveyHashes                   // 32-bit group hashes
	surveyEnd
)

const (
	surveyItemLength    = 4
	maxSurveyPartLength = 1024
	// surveyRetryInterval is the time between attempts to place what did not fit.
	surveyRetryInterval = 500 * time.Millisecond
)

type survey struct {
	phase surveyPhase
	token uint32
	// The scan is at bucketIndex of shardIndex.
	shardIndex, bucketIndex int
	// items holds the incomplete shards in its first shardsLength bytes, and then the orphans' hashes.
	items        []byte
	shardsLength int
	orphans      []arena.Cell
	awaitedCount int
	endedAt      time.Duration
}

// surveyProgress is the state of the survey with one peer.
type surveyProgress struct {
	sentLength         int
	isAsked, isAwaited bool
}

func (e *Engine) startSurvey() {
	current := &e.directory.survey
	*current = survey{phase: surveyScanning, token: e.allocateToken()}
	for index, shard := range e.view.Shards {
		if state := &e.directory.shards[index]; shard.Owner == e.config.Self && !state.isComplete {
			state.hasOverflowed = false
			current.items = binary.LittleEndian.AppendUint32(current.items, uint32(index))
		}
	}
	current.shardsLength = len(current.items)
}

// retrySurvey tries again to complete shards and place groups that did not fit.
func (e *Engine) retrySurvey() {
	directory := &e.directory
	if directory.survey.phase == surveyIdle && e.now-directory.survey.endedAt >= surveyRetryInterval &&
		directory.incompleteCount+directory.stateCounts[entryOrphaned] > 0 {
		e.startSurvey()
	}
}

// continueSurvey does one slice of the survey and reports whether the scan is unfinished.
func (e *Engine) continueSurvey() bool {
	current := &e.directory.survey
	if current.phase == surveyScanning {
		if !e.scanEntries() {
			return true
		}
		if len(current.items) == 0 {
			e.finishSurvey()
			return false
		}
		current.phase, current.awaitedCount = surveyAsking, len(e.peers.members)
		for _, member := range e.peers.members {
			member.surveyProgress = surveyProgress{isAwaited: true}
		}
	}
	if current.phase == surveyAsking {
		for _, member := range e.peers.members {
			if e.canAskPeer(member) {
				e.askPeer(member)
			}
		}
	}
	return false
}

func (e *Engine) canAskPeers() bool {
	return e.directory.survey.phase == surveyAsking && slices.ContainsFunc(e.peers.members, e.canAskPeer)
}

func (e *Engine) canAskPeer(member *peer) bool {
	return member.surveyProgress.isAwaited && !member.surveyProgress.isAsked && e.hasBulkRoom(member)
}

// scanEntries drops the entries of incomplete shards and finds the orphans of
// complete ones. It reports whether it has finished.
func (e *Engine) scanEntries() bool {
	current, shardCount := &e.directory.survey, len(e.directory.shards)
	for budget := backgroundSlice; current.shardIndex < shardCount; {
		shard := &e.directory.shards[current.shardIndex]
		if shard.entryCount == 0 || current.bucketIndex >= e.groups.CountBuckets() {
			current.shardIndex++
			current.bucketIndex = current.shardIndex
			continue
		}
		if budget--; budget < 0 {
			return false
		}
		e.eachGroupInBucket(current.bucketIndex, func(cell arena.Cell) {
			if e.getGroup(cell).entry == 0 {
				return
			}
			if !shard.isComplete {
				e.deleteEntry(cell)
			} else if entry := e.getEntry(cell); entry.state == entryOrphaned || entry.state != entryReady && !e.isAlive(entry.master) {
				e.orphanEntry(entry)
				current.orphans = append(current.orphans, cell)
				current.items = binary.LittleEndian.AppendUint32(current.items, e.getGroup(cell).hash)
			}
		})
		current.bucketIndex += shardCount
	}
	return true
}

// orphanEntry leaves a group without a master. The new generation fails any commit of a frozen copy.
func (e *Engine) orphanEntry(entry *entryRecord) {
	e.setEntryState(entry, entryOrphaned)
	e.setEntryMaster(entry, 0)
}

// askPeer sends the survey's next part to member.
func (e *Engine) askPeer(member *peer) {
	current, progress := &e.directory.survey, &member.surveyProgress
	message := wire.Message{Type: wire.MessageSurvey, Token: current.token, Code: surveyHashes}
	end := len(current.items)
	if progress.sentLength < current.shardsLength {
		message.Code, end = surveyShards, current.shardsLength
	}
	message.Payload = current.items[progress.sentLength:min(end, progress.sentLength+maxSurveyPartLength)]
	e.send(member.id, &message)
	if progress.sentLength += len(message.Payload); progress.sentLength == len(current.items) {
		e.send(member.id, &wire.Message{Type: wire.MessageSurvey, Token: current.token, Code: surveyEnd})
		progress.isAsked = true
	}
}

func (e *Engine) isCurrentSurvey(message *wire.Message) bool {
	return e.directory.survey.phase == surveyAsking && e.directory.survey.token == message.Token
}

func (e *Engine) handleReport(sender view.MemberID, message *wire.Message) {
	if !e.isCurrentSurvey(message) || e.getDirectory(message.Hash) != e.config.Self || e.getShard(message.Hash).isComplete {
		return
	}
	shard, groupCell := e.getShard(message.Hash), e.findEntryByKey(message)
	if groupCell == 0 {
		if !e.canAllocate(countGroupCells(len(message.Key)), e.memory.watermarks.Records) {
			shard.hasOverflowed = true
			return
		}
		groupCell = e.createEntry(message.Hash, message.Key, entryOrphaned)
		if message.Generation == 0 {
			e.orphanEntry(e.getEntry(groupCell))
			e.directory.survey.orphans = append(e.directory.survey.orphans, groupCell)
		}
	}
	switch entry := e.getEntry(groupCell); {
	case entry.state != entryOrphaned:
	case message.Generation != 0:
		e.setEntryState(entry, entryMastered)
		entry.master = sender
		entry.generation.Store(message.Generation)
	case message.Count > 0:
		e.addHolder(entry, sender, message)
	}
}

// handleHolding adds the sender to every orphan with the hash. A node that is
// listed for a group in which it has no record only answers an empty collection.
func (e *Engine) handleHolding(sender view.MemberID, message *wire.Message) {
	if !e.isCurrentSurvey(message) {
		return
	}
	for cell := e.groups.GetFirst(message.Hash); cell != 0; cell = e.groups.GetNext(cell) {
		if e.getGroup(cell).hash == message.Hash && e.hasEntryInState(cell, entryOrphaned) {
			e.addHolder(e.getEntry(cell), sender, message)
		}
	}
}

func (e *Engine) handleSurveyDone(sender view.MemberID, message *wire.Message) {
	if progress := &e.findPeer(sender).surveyProgress; e.isCurrentSurvey(message) && progress.isAwaited {
		progress.isAwaited = false
		if e.directory.survey.awaitedCount--; e.directory.survey.awaitedCount == 0 {
			e.finishSurvey()
		}
	}
}

// finishSurvey puts the surveyed shards into service and queues the orphans for placement.
func (e *Engine) finishSurvey() {
	directory := &e.directory
	finished := directory.survey
	directory.survey = survey{endedAt: e.now}
	for offset := 0; offset < finished.shardsLength; offset += surveyItemLength {
		shard := &directory.shards[binary.LittleEndian.Uint32(finished.items[offset:])]
		if shard.isComplete, shard.wasTooLarge = !shard.hasOverflowed, shard.hasOverflowed; shard.isComplete {
			directory.incompleteCount--
		}
	}
	var idleGroups []arena.Cell
	for _, cell := range finished.orphans {
		if !e.hasEntryInState(cell, entryOrphaned) || !e.getShard(e.getGroup(cell).hash).isComplete {
			continue
		}
		switch entry := e.getEntry(cell); {
		case entry.flags&entryIncomplete != 0:
			e.setUnmastered(entry, true)
		case entry.holders == 0:
			e.deleteEntry(cell)
		case entry.flags&entryHasRequests != 0:
			e.setEntryState(entry, entryReady)
			directory.ready = append(directory.ready, cell)
		default:
			e.setEntryState(entry, entryReady)
			idleGroups = append(idleGroups, cell)
		}
	}
	directory.ready = append(directory.ready, idleGroups...)
}
