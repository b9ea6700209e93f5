package locktable

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// seenBitCount makes the error of a SizeEstimate about 2% of the shared cells of a full fragment.
const seenBitCount = 2048

// SizeEstimate adds up the cells that Import would take for a series of entries, in fixed memory. A file, a queue and
// a value block are shared by entries from many nodes, so a bitmap of their hashes counts each once. A part that
// sets a bit also stands for those that its probability of a collision implies. The zero value is empty.
type SizeEstimate struct {
	lockCells     int
	sharedCells   float64
	maxEntryCells int
	seen          [seenBitCount / 64]uint64
	seenCount     int
}

// Add counts entry.
func (s *SizeEstimate) Add(entry *peer.Entry) {
	own, queueCells, valueCells := splitEntryCells(entry)
	fileCells, fileHash := CountFileCells(entry.File), uint32(entry.File.Index)
	if len(entry.File.Leaf) > 0 {
		fileHash += uint32(xxh3.Hash(entry.File.Leaf))
	}
	s.lockCells += own
	s.maxEntryCells = max(s.maxEntryCells, own+queueCells+valueCells+fileCells+1)
	s.addShared(fileHash, 0, fileCells)
	if queueCells+valueCells > 0 {
		s.addShared(fileHash, 1+uint32(entry.Kind), queueCells)
		s.addShared(fileHash, 1+resource.KindCount+uint32(entry.Kind), valueCells)
	}
}

func (s *SizeEstimate) addShared(fileHash, partIndex uint32, cellCount int) {
	bit := arena.HashPair(fileHash, partIndex) % seenBitCount
	if word, mask := &s.seen[bit/64], uint64(1)<<(bit%64); cellCount > 0 && *word&mask == 0 {
		*word |= mask
		s.sharedCells += float64(cellCount*seenBitCount) / float64(seenBitCount-s.seenCount)
		s.seenCount++
	}
}

// CountCells returns the estimate, with the margin that a check of CountEntryCells before the last Import needs.
func (s *SizeEstimate) CountCells() int {
	return s.lockCells + int(math.Ceil(s.sharedCells)) + s.maxEntryCells
}

// CountEntryCells returns the most cells that Import takes for entry.
func CountEntryCells(entry *peer.Entry) int {
	own, queueCells, valueCells := splitEntryCells(entry)
	return own + queueCells + valueCells + CountFileCells(entry.File) + 1 // with the list of the group's names
}

// splitEntryCells returns the cells of the lock itself, and those that it shares with the other locks of its resource.
func splitEntryCells(entry *peer.Entry) (own, queueCells, valueCells int) {
	own = 1
	if entry.IsWaiting() {
		own++
	}
	if entry.IsWaiting() || entry.IsUnacknowledged {
		queueCells = WaitCells - 1
	}
	if entry.Range != nil {
		own += rangeCells
		if entry.IsWaiting() {
			own += rangeWaitCells
		}
	} else if entry.IsWaiting() || entry.Value != nil || entry.Mode.CanWriteValue() {
		valueCells = ValueCells
	}
	return own, queueCells, valueCells
}
