package linksearch

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// maxKnownDirectoryBytes is within the limit of a filter.
const maxKnownDirectoryBytes = 8 << 10

// ErrUnexamined is the result of a wait for a holder whose path cannot be examined.
var ErrUnexamined = fmt.Errorf("%w: a locked path may be a hard link to the file, and the caller cannot examine it", loftlock.ErrUnavailable)

func isConcealed(holder loftlock.ListedLock) bool { return holder.ConcealedCount > 0 }

// selectKnownDirectories returns family and as many of its Roots as a filter can have.
func (s Search) selectKnownDirectories(family string) []string {
	known, byteCount := []string{family}, 0
	for _, root := range s.Roots {
		if !strings.HasPrefix(root, family+"/") || slices.Contains(known, root) {
			continue
		}
		if byteCount += len(root) + 1; byteCount > maxKnownDirectoryBytes || len(known) == wire.MaxKnownDirectoryCount {
			break
		}
		known = append(known, root)
	}
	return known
}

// expandDigests replaces each concealed holder as ListHolders describes. It reads each directory once.
func (s Search) expandDigests(holders []loftlock.ListedLock) (expanded []loftlock.ListedLock) {
	// The element of a directory that cannot be read is nil.
	entriesByDigest := map[string]map[string][]string{}
	findEntries := func(directory, digest string) (names []string, isKnown bool) {
		if _, isRead := entriesByDigest[directory]; !isRead {
			entriesByDigest[directory] = s.indexDirectory(directory)
		}
		return entriesByDigest[directory][digest], entriesByDigest[directory] != nil
	}
	for _, holder := range holders {
		components := strings.Split(holder.Name, "/")
		knownCount := len(components) - holder.ConcealedCount
		candidates, isComplete := []string{strings.Join(components[:knownCount], "/")}, true
		for _, digest := range components[knownCount:] {
			var children []string
			for _, directory := range candidates {
				names, isKnown := findEntries(directory, digest)
				children, isComplete = append(children, names...), isComplete && isKnown
			}
			candidates = children
		}
		if !isComplete {
			expanded = append(expanded, holder)
		}
		for _, name := range candidates {
			holder.Name, holder.ConcealedCount = name, 0
			expanded = append(expanded, holder)
		}
	}
	return expanded
}

// indexDirectory returns the resource names of the entries of directory by their digests, or nil if those are unknown.
func (s Search) indexDirectory(directory string) map[string][]string {
	entries, isKnown := s.ReadDirectory(directory)
	if !isKnown {
		return nil
	}
	index := map[string][]string{}
	for _, entry := range entries {
		digest := wire.DigestComponent(entry)
		index[digest] = append(index[digest], directory+"/"+entry)
	}
	return index
}

// ReadEntries is a Search.ReadDirectory for a path. One that is no directory has no entries.
func ReadEntries(directoryPath string) (entries []string, isKnown bool) {
	// With these flags, a mount does not wait for an enforced lock.
	directory, err := os.OpenFile(directoryPath, os.O_RDONLY|syscall.O_DIRECTORY|os.O_APPEND|syscall.O_DSYNC, 0)
	if err == nil {
		defer directory.Close()
		entries, err = directory.Readdirnames(0)
	}
	return entries, err == nil || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
}
