package engine

import (
	"encoding/binary"

	"github.com/lofthouse-pictures/loftlock/internal/arena"
	"github.com/lofthouse-pictures/loftlock/internal/locktable"
	"github.com/lofthouse-pictures/loftlock/internal/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// reportJob is the unanswered part of one directory's survey. Reporting changes
// nothing, so a report that is repeated or not needed does no harm.
type reportJob struct {
	token          uint32
	shards, hashes []byte
	// bucketOffset is the next bucket of the first shard, minus the shard's index.
	bucketOffset int
	hasEnd       bool
}

func (j *reportJob) hasWork() bool { return len(j.shards) > 0 || len(j.hashes) > 0 || j.hasEnd }

func (e *Engine) clearReportJob(directory *peer) {
	e.peers.jobBytes -= len(directory.report.shards) + len(directory.report.hashes)
	directory.report = reportJob{}
}

func (e *Engine) handleSurvey(sender view.MemberID, message *wire.Message) {
	directory := e.findPeer(sender)
	job := &directory.report
	if job.token != message.Token {
		e.clearReportJob(directory)
		job.token = message.Token
	}
	items := message.Payload[:len(message.Payload)/surveyItemLength*surveyItemLength]
	switch message.Code {
	case surveyShards:
		job.shards = append(job.shards, items...)
	case surveyHashes:
		job.hashes = append(job.hashes, items...)
	default:
		job.hasEnd, items = true, nil
	}
	e.peers.jobBytes += len(items)
	e.scheduleJobs(directory)
}

// reportNextItems reports one bucket or a few hashes, or ends the job. It returns the cost in budget units.
func (e *Engine) reportNextItems(directory *peer) (cost int) {
	switch job := &directory.report; {
	case len(job.shards) > 0:
		return e.reportNextBucket(directory)
	case len(job.hashes) > 0:
		return e.reportNextHashes(directory)
	default:
		e.send(directory.id, &wire.Message{Type: wire.MessageSurveyDone, Token: job.token})
		e.clearReportJob(directory)
		return 1
	}
}

// reportNextBucket reports the master copies and the records in one bucket of an incomplete shard.
func (e *Engine) reportNextBucket(directory *peer) int {
	job, cost := &directory.report, 1
	bucketIndex := e.getShardIndex(binary.LittleEndian.Uint32(job.shards)) + job.bucketOffset
	if bucketIndex >= e.groups.CountBuckets() {
		job.shards, job.bucketOffset = job.shards[surveyItemLength:], 0
		e.peers.jobBytes -= surveyItemLength
		return cost
	}
	job.bucketOffset += len(e.view.Shards)
	e.eachGroupInBucket(bucketIndex, func(cell arena.Cell) {
		report, group := wire.Message{Type: wire.MessageReport, Token: job.token}, e.getGroup(cell)
		cost += 2 + e.measureRecords(cell, &report)
		if group.master != 0 {
			// A copy that was frozen before the shard moved is gone, so no other copy of this one is active.
			if master := e.getMaster(group.master); master.state == masterActive || master.state == masterFrozen {
				report.Generation = master.generation.Load()
			}
		}
		if report.Generation != 0 || report.Count > 0 {
			report.Key = e.loadKey(group)
			e.send(directory.id, &report)
		}
	})
	return cost
}

// reportNextHashes reports the records in a few orphaned groups.
func (e *Engine) reportNextHashes(directory *peer) (cost int) {
	job := &directory.report
	var hashes [BatchLength]uint32
	count := min(len(job.hashes)/surveyItemLength, len(hashes))
	for index := range count {
		hashes[index] = binary.LittleEndian.Uint32(job.hashes[index*surveyItemLength:])
	}
	job.hashes = job.hashes[count*surveyItemLength:]
	e.peers.jobBytes -= count * surveyItemLength
	e.prefetchGroups(hashes[:count], partLocks)
	for _, hash := range hashes[:count] {
		for cell := e.groups.GetFirst(hash); cell != 0; cell = e.groups.GetNext(cell) {
			if e.getGroup(cell).hash == hash {
				report := wire.Message{Type: wire.MessageHolding, Token: job.token}
				if cost += 1 + e.measureRecords(cell, &report); report.Count > 0 {
					e.send(directory.id, &report)
				}
			}
		}
	}
	return cost + 1 + count/4
}

// measureRecords puts into report the most cells that the node's records in a
// group need at a new master, and whether a client waits for the group. It
// returns the cost in budget units.
func (e *Engine) measureRecords(cell arena.Cell, report *wire.Message) int {
	group := e.getGroup(cell)
	if report.Hash = group.hash; group.requester == 0 {
		return 0
	}
	requester := e.getRequester(cell)
	lockCount, extraCells := 0, 0
	e.eachLock(requester, func(_ arena.Cell, lock *lockRecord) {
		if lock.has(lockReleasing) {
			return // if these counted, no release could make room for a shard that does not fit
		}
		lockCount++
		if lock.has(lockHasRequest) {
			extraCells += locktable.WaitCells
		}
		if lock.has(lockReadsValue | lockHasValue) {
			extraCells += locktable.ValueCells
		}
	})
	report.Flags = selectFlags(requester.hasWork(), wire.PeerAcknowledge)
	report.Count = uint32(lockCount + extraCells + min(lockCount, e.getFileLimit(group)))
	return lockCount / 16
}
