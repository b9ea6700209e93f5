// Package scanorder predicts the next names that a program will look up in a directory.
package scanorder

import (
	"cmp"
	"slices"
)

const (
	// SampleCount is the number of lookups from which an order is recognized.
	SampleCount = 4
	// maxStride is the distance between two lookups that still belong to a scan, which may skip sidecar files.
	maxStride = 3
	// The number of names that are predicted ahead of the scan grows with its length, between these limits.
	minWindow, maxWindow = 16, 512
)

// Entry is one name of a directory.
type Entry struct {
	Name  string
	Inode uint64
}

// Scan follows the lookups of a program through the entries of a directory. It is not safe for concurrent use.
type Scan struct {
	// entries start after the last lookup, and the first predictedCount have been returned by TakeNames.
	entries        []Entry
	predictedCount int
	lookupCount    int
}

// Recognize returns nil unless samples, the oldest first, are consecutive in the order of the listing, of the names or of the
// inode numbers. entries must be in the order of the listing, and are reordered.
func Recognize(entries []Entry, samples [SampleCount]string) *Scan {
	for _, compare := range []func(a, b Entry) int{
		func(Entry, Entry) int { return 0 },
		func(a, b Entry) int { return cmp.Compare(a.Name, b.Name) },
		func(a, b Entry) int { return cmp.Compare(a.Inode, b.Inode) },
	} {
		slices.SortStableFunc(entries, compare)
		firstIndex := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Name == samples[0] })
		if firstIndex < 0 {
			return nil
		}
		scan := &Scan{entries: entries[firstIndex:]}
		if !slices.ContainsFunc(samples[:], func(name string) bool { return !scan.Advance(name) }) {
			return scan
		}
	}
	return nil
}

// Advance reports whether name, which the program has looked up, continues the scan.
func (s *Scan) Advance(name string) (isContinued bool) {
	candidates := s.entries[:min(len(s.entries), s.predictedCount+maxStride)]
	index := slices.IndexFunc(candidates, func(entry Entry) bool { return entry.Name == name })
	if index < 0 {
		return false
	}
	s.entries, s.predictedCount = s.entries[index+1:], max(s.predictedCount-index-1, 0)
	s.lookupCount++
	return true
}

// TakeNames returns the next predicted names, or none while half of the window is still ahead. The window has at most maxCount.
func (s *Scan) TakeNames(maxCount int) (names []string) {
	window := min(max(2*s.lookupCount, minWindow), maxWindow, maxCount)
	if s.predictedCount > window/2 {
		return nil
	}
	for ; s.predictedCount < min(window, len(s.entries)); s.predictedCount++ {
		names = append(names, s.entries[s.predictedCount].Name)
	}
	return names
}

// SkipTo continues after name, which the program has reached while the caller ran Recognize. It precedes TakeNames.
func (s *Scan) SkipTo(name string) {
	s.entries = s.entries[slices.IndexFunc(s.entries, func(entry Entry) bool { return entry.Name == name })+1:]
}
