package delegation

import (
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	// CachedBytes is the heap memory of one resource in a Cache.
	CachedBytes = 80
	// A cache is stale if it has over minStaleCount resources, and fewer grants in a period than one for resourcesPerGrant.
	minStaleCount, resourcesPerGrant = 16, 4
)

// Cache holds the resources of one group that a delegate may grant. The zero value is empty.
type Cache struct {
	rights map[resourceID]peer.DelegatedRight
	// A map never shrinks, so the memory follows peakCount.
	peakCount, grantCount int
}

// Len returns the number of resources.
func (c *Cache) Len() int { return len(c.rights) }

// CountBytes returns the cache's heap memory.
func (c *Cache) CountBytes() int { return c.peakCount * CachedBytes }

// GetSequence returns the number of each grant of mode on a resource, or zero if the delegate may not make that grant.
func (c *Cache) GetSequence(key peer.ResourceKey, mode resource.Mode) uint64 {
	if right := c.rights[computeID(key)]; right.Mode.Covers(mode) {
		return right.Sequence
	}
	return 0
}

// Add adds a resource, or widens the right to it.
func (c *Cache) Add(key peer.ResourceKey, right peer.DelegatedRight) {
	if c.rights == nil {
		c.rights = make(map[resourceID]peer.DelegatedRight)
	}
	c.rights[computeID(key)] = right
	c.peakCount = max(c.peakCount, len(c.rights))
}

// Remove removes a resource if the cache has it.
func (c *Cache) Remove(key peer.ResourceKey) { delete(c.rights, computeID(key)) }

// RecordGrant counts a use of the cache.
func (c *Cache) RecordGrant() { c.grantCount++ }

// EndPeriod reports whether most resources must have been unused since the last call.
func (c *Cache) EndPeriod() (isStale bool) {
	isStale, c.grantCount = c.Len() > max(minStaleCount, resourcesPerGrant*c.grantCount), 0
	return isStale
}
