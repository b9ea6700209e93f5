package delegation

import (
	"hash/crc32"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// FirstReadRate is the number of files a second that an AdmissionFilter admits at their first read.
	FirstReadRate = 1000
	// FirstReadBurst is the number that it admits at once.
	FirstReadBurst = 4000

	firstReadInterval = time.Second / FirstReadRate
	fingerprintBits   = 11
)

// AdmissionFilter selects the files that a master delegates although they are not popular. A delegation that is never
// used costs a record on two nodes and a recall, and a master does not learn of uses. Above FirstReadRate the filter
// therefore admits only a file that it has rejected a short time ago. The zero value has a full burst.
// See journal/delegation-admission.md.
type AdmissionFilter struct {
	// fullAt is the time at which the token bucket is full again.
	fullAt time.Duration
	// fingerprints is a direct-mapped table of the last rejected files. A collision only admits a file earlier.
	fingerprints [1 << fingerprintBits]uint16
}

// AdmitFile records a read of a file that is not delegated, and reports whether to delegate it. group is any number that identifies its group.
func (f *AdmissionFilter) AdmitFile(now time.Duration, group uint32, file resource.File) bool {
	if fullAt := max(f.fullAt, now) + firstReadInterval; fullAt-now <= FirstReadBurst*firstReadInterval {
		f.fullAt = fullAt
		return true
	}
	const multiplier = 0x9e3779b97f4a7c15 // Fibonacci hashing
	hash := (uint64(group)<<32 | uint64(crc32.ChecksumIEEE(file.Leaf)^uint32(file.Index))) * multiplier
	hash = (hash ^ hash>>32) * multiplier
	entry, fingerprint := &f.fingerprints[hash>>(64-fingerprintBits)], uint16(hash>>32)|1
	isRepeated := *entry == fingerprint
	*entry = fingerprint
	return isRepeated
}
