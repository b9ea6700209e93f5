package delegation

import "github.com/lofthouse-pictures/loftlock/internal/wire/peer"

const (
	// CachedBytes is the heap memory of one resource in a Cache.
	CachedBytes = 64
	// A cache is stale if it has over minStaleCount resources, and fewer grants in a period than one for resourcesPerGrant.
	minStaleCount, resourcesPerGrant = 16, 4
)

// Cache holds the resources of one group that a delegate may grant. The zero value is empty.
type Cache struct {
	sequences map[resourceID]uint64
	// A map never shrinks, so the memory follows peakCount.
	peakCount, grantCount int
}

// Len returns the number of resources.
func (c *Cache) Len() int { return len(c.sequences) }

// CountBytes returns the cache's heap memory.
func (c *Cache) CountBytes() int { return c.peakCount * CachedBytes }

// GetSequence returns the number of each grant on a resource, or zero if the cache lacks that.
func (c *Cache) GetSequence(key peer.ResourceKey) uint64 { return c.sequences[computeID(key)] }

// Add adds a resource that the cache lacks.
func (c *Cache) Add(key peer.ResourceKey, sequence uint64) {
	if c.sequences == nil {
		c.sequences = make(map[resourceID]uint64)
	}
	c.sequences[computeID(key)] = sequence
	c.peakCount = max(c.peakCount, len(c.sequences))
}

// Remove removes a resource if the cache has it.
func (c *Cache) Remove(key peer.ResourceKey) { delete(c.sequences, computeID(key)) }

// RecordGrant counts a use of the cache.
func (c *Cache) RecordGrant() { c.grantCount++ }

// EndPeriod reports whether most resources must have been unused since the last call.
func (c *Cache) EndPeriod() (isStale bool) {
	isStale, c.grantCount = c.Len() > max(minStaleCount, resourcesPerGrant*c.grantCount), 0
	return isStale
}
