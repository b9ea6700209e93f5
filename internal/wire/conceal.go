package wire

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
)

// A user who is no operator may not read the names of other users' locks, but must find those on the hard links of a
// file (docs/paths.md). So a listing of a family of path names gives one byte for each component that the caller has not
// named. That is enough to choose among the entries of the directories that it can read.

// MaxKnownDirectoryCount bounds LockFilter.KnownDirectories.
const MaxKnownDirectoryCount = 64

var (
	familyPattern = regexp.MustCompile(`^(//[^/]+/|//loftlock-.*/)?(path|source/\.|entry|flock|fcntl)/$`)
	// inodePattern matches the start of a name that has only an inode number.
	inodePattern = regexp.MustCompile(`^(entry|flock|fcntl)/[0-9]+(/|$)`)
)

// SelectsFamilies reports whether each of Directories is the root of a family of the names of files.
func (f *LockFilter) SelectsFamilies() bool {
	return len(f.Directories) > 0 && !slices.ContainsFunc(f.Directories, func(directory []byte) bool { return !familyPattern.Match(directory) })
}

// Conceal replaces each component of lock.Name below the deepest directory that f names with its [DigestComponent].
func (f *LockFilter) Conceal(lock *ListedLock) {
	knownLength := len(inodePattern.Find(lock.Name))
	nameWithSlash := append(slices.Clip(lock.Name), '/')
	for _, directory := range slices.Concat(f.Directories, f.KnownDirectories) {
		if bytes.HasPrefix(nameWithSlash, directory) {
			knownLength = max(knownLength, len(directory))
		}
	}
	if knownLength >= len(lock.Name) {
		return
	}
	components := bytes.Split(lock.Name[knownLength:], []byte("/"))
	for index, component := range components {
		components[index] = []byte(DigestComponent(string(component)))
	}
	lock.Name, lock.ConcealedCount = slices.Concat(lock.Name[:knownLength], bytes.Join(components, []byte("/"))), len(components)
}

// DigestComponent returns two hexadecimal digits: the low byte of the CRC-32 of component without its decimal digits,
// plus the number that those form. So the frames of a sequence differ, and together reveal no more of their stem than one does.
func DigestComponent(component string) string {
	return fmt.Sprintf("%02x", computeDigest([]byte(component)))
}

func computeDigest(component []byte) byte {
	var number byte
	stem := make([]byte, 0, len(component))
	for _, character := range component {
		if '0' <= character && character <= '9' {
			number = number*10 + character - '0'
		} else {
			stem = append(stem, character)
		}
	}
	return byte(crc32.ChecksumIEEE(stem)) + number
}

// MaxPartCount bounds LockFilter.PartCount.
const MaxPartCount = 256

// IsInPart reports whether name is in the part of a listing that f selects. That reveals no more than the digests do.
func (f *LockFilter) IsInPart(name []byte) bool {
	var sum byte
	for component := range bytes.SplitSeq(name, []byte("/")) {
		sum += computeDigest(component)
	}
	return int(sum)%f.PartCount == f.PartIndex
}
