package delegation

import (
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// CachedBytes is the heap memory of one file in a Cache.
	CachedBytes = 96
	// A cache is stale if it has over minStaleCount files, and fewer grants in a period than one for filesPerGrant.
	minStaleCount, filesPerGrant = 16, 4
)

// Cache holds the resources of one group that a delegate may grant. The zero value is empty.
type Cache struct {
	files map[fileID]peer.DelegatedSequences
	// A map never shrinks, so the memory follows peakFileCount.
	resourceCount, peakFileCount, grantCount int
}

// CountResources returns the number of resources.
func (c *Cache) CountResources() int { return c.resourceCount }

// CountBytes returns the cache's heap memory.
func (c *Cache) CountBytes() int { return c.peakFileCount * CachedBytes }

// GetSequences returns the number of each grant on each kind of a file.
func (c *Cache) GetSequences(file resource.File) peer.DelegatedSequences {
	if c.resourceCount == 0 {
		return peer.DelegatedSequences{}
	}
	return c.files[computeID(file)]
}

// Add adds kinds of a file that the cache lacks.
func (c *Cache) Add(file resource.File, added peer.DelegatedSequences) {
	if c.files == nil {
		c.files = make(map[fileID]peer.DelegatedSequences)
	}
	id := computeID(file)
	sequences := c.files[id]
	for kind, sequence := range added {
		if sequence != 0 {
			sequences[kind] = sequence
			c.resourceCount++
		}
	}
	c.files[id] = sequences
	c.peakFileCount = max(c.peakFileCount, len(c.files))
}

// Remove removes a resource if the cache has it.
func (c *Cache) Remove(file resource.File, kind resource.Kind) {
	id := computeID(file)
	sequences := c.files[id]
	if sequences[kind] == 0 {
		return
	}
	c.resourceCount--
	if sequences[kind] = 0; sequences == (peer.DelegatedSequences{}) {
		delete(c.files, id)
	} else {
		c.files[id] = sequences
	}
}

// RecordGrant counts a use of the cache.
func (c *Cache) RecordGrant() { c.grantCount++ }

// EndPeriod reports whether most files must have been unused since the last call.
func (c *Cache) EndPeriod() (isStale bool) {
	isStale, c.grantCount = len(c.files) > max(minStaleCount, filesPerGrant*c.grantCount), 0
	return isStale
}
