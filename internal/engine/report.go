package engine

import (
	"encoding/binary"
	"slices"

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
	e.peers.reportBytes -= len(directory.report.shards) + len(directory.report.hashes)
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
	e.peers.reportBytes += len(items)
	if !slices.Contains(e.peers.reporting, directory) {
		e.peers.reporting = append(e.peers.reporting, directory)
	}
}

func (e *Engine) canContinueReports() bool {
	return slices.ContainsFunc(e.peers.reporting, e.hasBulkRoom)
}

// continueReports does one slice of the report jobs and reports whether more can be done at once.
func (e *Engine) continueReports() bool {
	if len(e.peers.reporting) == 0 {
		return false
	}
	budget := scanSlice
	for _, directory := range e.peers.reporting {
		for budget > 0 && directory.report.hasWork() && e.hasBulkRoom(directory) {
			budget -= e.reportNextItem(directory)
		}
	}
	e.peers.reporting = slices.DeleteFunc(e.peers.reporting, func(directory *peer) bool { return !directory.report.hasWork() })
	return budget <= 0
}

// reportNextItem reports one bucket or hash, or ends the job. It returns the cost in budget units.
func (e *Engine) reportNextItem(directory *peer) int {
	job, cost := &directory.report, 1
	switch {
	case len(job.shards) > 0:
		bucketIndex := e.getShardIndex(binary.LittleEndian.Uint32(job.shards)) + job.bucketOffset
		if bucketIndex < e.groups.CountBuckets() {
			e.eachGroupInBucket(bucketIndex, func(cell arena.Cell) { cost += e.reportGroup(directory, cell) })
			job.bucketOffset += len(e.view.Shards)
			return cost
		}
		job.shards, job.bucketOffset = job.shards[surveyItemLength:], 0
	case len(job.hashes) > 0:
		hash := binary.LittleEndian.Uint32(job.hashes)
		for cell := e.groups.GetFirst(hash); cell != 0; cell = e.groups.GetNext(cell) {
			if e.getGroup(cell).hash == hash {
				cost += e.reportGroup(directory, cell)
			}
		}
		job.hashes = job.hashes[surveyItemLength:]
	default:
		e.send(directory.id, &wire.Message{Type: wire.MessageSurveyDone, Token: job.token})
		e.clearReportJob(directory)
		return cost
	}
	e.peers.reportBytes -= surveyItemLength
	return cost
}

// reportGroup reports the node's master copy of a group and the most cells that
// its records need at a new master. It returns the cost in budget units.
func (e *Engine) reportGroup(directory *peer, cell arena.Cell) int {
	group := e.getGroup(cell)
	report := wire.Message{Type: wire.MessageReport, Token: directory.report.token}
	report.Hash = group.hash
	if group.master != 0 {
		// A copy that was frozen before the shard moved is gone, so no other copy of this one is active.
		if master := e.getMaster(group.master); master.state == masterActive || master.state == masterFrozen {
			report.Generation = master.generation.Load()
		}
	}
	lockCount, extraCells := 0, 0
	if group.requester != 0 {
		requester := e.getRequester(cell)
		report.Flags = selectFlags(requester.hasWork(), wire.PeerAcknowledge)
		e.eachLock(requester, func(_ arena.Cell, lock *lockRecord) {
			lockCount++
			if lock.has(lockHasRequest) {
				extraCells += locktable.WaitCells
			}
			if lock.has(lockReadsValue | lockHasValue) {
				extraCells += locktable.ValueCells
			}
		})
	}
	if report.Generation != 0 || lockCount > 0 {
		report.Count, report.Key = uint32(lockCount+extraCells+min(lockCount, e.getFileLimit(group))), e.loadKey(group)
		e.send(directory.id, &report)
	}
	return 1 + lockCount/8
}
