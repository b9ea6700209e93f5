package pathlock

import (
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"unicode"
)

// The frames of a render are missing when they are locked. On a mount or on NFS each of their lookups is a request, and
// one listing of their directory answers all.

const (
	// A directory is listed once listingMissCount of its files have been missing.
	listingMissCount = 4
	// entriesPerFile bounds the cost of listing a large directory for a small set.
	entriesPerFile   = 16
	listingBatchSize = 1024
)

// listingCache holds the listings of one pass over a set. It is safe for concurrent use.
type listingCache struct {
	// budget is the number of entries that may still be read.
	budget      atomic.Int64
	directories sync.Map // of *directoryListing, by path
}

type directoryListing struct {
	missCount atomic.Int32
	once      sync.Once
	// entries has the names in lower case. It is nil if the listing is incomplete.
	entries map[string]bool
}

func newListingCache(fileCount int) *listingCache {
	cache := new(listingCache)
	cache.budget.Store(int64(entriesPerFile * fileCount))
	return cache
}

func (c *listingCache) getListing(directory string) *directoryListing {
	stored, _ := c.directories.LoadOrStore(directory, new(directoryListing))
	listing, _ := stored.(*directoryListing)
	return listing
}

// isUnlisted reports whether directory has no entry that can be named leaf, also on a server that ignores case, has
// short names or hides entries such as ".snapshot".
func (c *listingCache) isUnlisted(listing *directoryListing, directory, leaf string) bool {
	if listing.missCount.Load() < listingMissCount || leaf == "" || leaf[0] == '.' ||
		strings.ContainsFunc(leaf, func(r rune) bool { return r > unicode.MaxASCII || r == '~' }) {
		return false
	}
	listing.once.Do(func() { listing.entries = c.readEntries(directory) })
	return listing.entries != nil && !listing.entries[strings.ToLower(leaf)]
}

func (c *listingCache) readEntries(directoryPath string) map[string]bool {
	// With O_APPEND, a mount fails instead of waiting for an enforced lock.
	directory, err := os.OpenFile(directoryPath, os.O_RDONLY|syscall.O_DIRECTORY|os.O_APPEND, 0)
	if err != nil {
		return nil
	}
	defer directory.Close()
	entries := map[string]bool{}
	for err == nil && c.budget.Load() > 0 {
		var names []string
		names, err = directory.Readdirnames(listingBatchSize)
		c.budget.Add(-int64(len(names)))
		for _, name := range names {
			entries[strings.ToLower(name)] = true
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil
	}
	return entries
}
