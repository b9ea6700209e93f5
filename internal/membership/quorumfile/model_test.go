package quorumfile

import "testing"

// The model has one voter, whose disk can be restored to any snapshot at any time, and whose file can be emptied.
// Each write has a bit, and a disk's content is the set of its writes.

const (
	maxModelWriteCount = 4
	maxModelStartCount = 4
)

type modelDisk struct {
	marks  Marks
	writes uint8
}

type modelState struct {
	disks     [1 + maxModelWriteCount]modelDisk // the initial disk, and the result of each write
	diskIndex int
	record    Record
	// reliedWrites are those on which a verified daemon has relied.
	reliedWrites           uint8
	writeCount, startCount int

	// These are the fields of the running daemon. isPending says that its last disk write has no record yet.
	memory                modelDisk
	confirmed             Mark
	isVerified, isPending bool
}

// modelRules can each be turned off.
type modelRules struct{ hasIncarnations, hasVerifiedFlag, awaitsRecord bool }

func (s modelState) getIncarnation(rules modelRules) uint64 {
	if rules.hasIncarnations {
		return uint64(s.startCount)
	}
	return 1
}

// startDaemon returns false if the daemon trusts a disk that lacks a write.
func (s modelState) startDaemon(diskIndex int) (modelState, bool) {
	s.diskIndex, s.memory, s.confirmed, s.isPending = diskIndex, s.disks[diskIndex], s.record.Mark, false
	s.startCount++
	verdict := s.memory.marks.Compare(0, s.record)
	isSafe := verdict != VerdictCurrent || s.reliedWrites&^s.memory.writes == 0
	if s.isVerified = verdict == VerdictCurrent; verdict == VerdictStale {
		s.memory.writes = 0
	}
	return s, isSafe
}

func (s modelState) listSuccessors(rules modelRules) (successors []modelState, isSafe bool) {
	for index := 0; index <= s.writeCount && s.startCount < maxModelStartCount; index++ {
		next, isSafe := s.startDaemon(index)
		if !isSafe {
			return nil, false
		}
		successors = append(successors, next)
	}
	emptied, caughtUp := s, s
	emptied.record = Record{}
	if !s.isPending {
		caughtUp.memory.writes, caughtUp.isVerified = s.memory.writes|s.reliedWrites, true
	}
	successors = append(successors, emptied, caughtUp)
	if next := s; s.writeCount < maxModelWriteCount {
		next.memory = modelDisk{s.memory.marks.Advance(s.getIncarnation(rules), s.confirmed), s.memory.writes | 1<<s.writeCount}
		next.memory.marks.IsVerified = s.isVerified || !rules.hasVerifiedFlag
		next.writeCount++
		next.disks[next.writeCount], next.diskIndex, next.isPending = next.memory, next.writeCount, true
		if !rules.awaitsRecord && next.isVerified {
			next.reliedWrites |= next.memory.writes
		}
		successors = append(successors, next)
	}
	if next := s; s.isPending {
		next.record, next.isPending = Record{Mark: s.memory.marks.Written}, false
		successors = append(successors, next) // The daemon has seen an error.
		if next.confirmed = next.record.Mark; next.isVerified {
			next.reliedWrites |= next.memory.writes
		}
		successors = append(successors, next)
	}
	return successors, true
}

func checkModel(rules modelRules) (stateCount int, isSafe bool) {
	pending := []modelState{{startCount: 1, isVerified: true}}
	isVisited := map[modelState]bool{}
	for len(pending) > 0 {
		successors, isSafe := pending[len(pending)-1].listSuccessors(rules)
		if pending = pending[:len(pending)-1]; !isSafe {
			return len(isVisited), false
		}
		for _, next := range successors {
			if !isVisited[next] {
				pending, isVisited[next] = append(pending, next), true
			}
		}
	}
	return len(isVisited), true
}

func TestModelTrustsNoDiskThatLacksAWrite(t *testing.T) {
	for rules, expected := range map[modelRules]bool{
		{true, true, true}: true, {false, true, true}: false, {true, false, true}: false, {true, true, false}: false,
	} {
		stateCount, isSafe := checkModel(rules)
		if t.Logf("%+v: %d states", rules, stateCount); isSafe != expected {
			t.Errorf("%+v: safe = %t, expected %t", rules, isSafe, expected)
		}
	}
}

func TestRecordVouchesForNoDiskThatWasUsedWithoutIt(t *testing.T) {
	marks := Marks{}.Advance(10, Mark{})
	marks.IsVerified = true
	record := Record{Mark: marks.Written, Generation: 1}
	if verdict := marks.Detach().Compare(1, record); verdict != VerdictUnknown {
		t.Errorf("verdict = %d, expected VerdictUnknown", verdict)
	}
}
