package daemon

import (
	"bytes"
	"errors"
	"regexp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The path locks of early releases take no intention locks, so they miss tree locks, and some miss hard links. Their
// protocol versions are also those of correct clients that cannot replay, so only their requests identify them.

var errOutdatedPathLock = errors.New("this program's path locks miss tree locks or hard links, because it was built from " +
	"da295f6 or an earlier release: rebuild it with this release, or update the Python package")

// volumeNamePattern matches the names that only a path lock has; see docs/paths.md.
var volumeNamePattern = regexp.MustCompile(`^(?://[^/]+/path/|(?://[^/]+/)?(?:flock/\d+$|entry/\d+/|source/\./))`)

// pathLockHistory is what a client before wire.TreeVersion has requested.
type pathLockHistory struct {
	hasIntention bool
	// hasNullLock is set by a path lock in NL, which needs no intention until its conversion.
	hasNullLock bool
}

// addRequest reports whether request belongs to a path lock that lacks its intentions.
func (h *pathLockHistory) addRequest(request *wire.Request) (isOutdated bool) {
	switch {
	case h.hasIntention:
	case request.Type == wire.RequestConvert:
		return h.hasNullLock
	case request.Type != wire.RequestLock:
	case bytes.HasPrefix(request.Name, []byte(resource.TreePrefix)):
		h.hasIntention = true
	case volumeNamePattern.Match(request.Name):
		isOutdated = slices.ContainsFunc(request.Modes[:], func(mode resource.Mode) bool { return mode.ConflictsWith(resource.EX) })
		h.hasNullLock = h.hasNullLock || !isOutdated
	}
	return isOutdated
}

func (c *client) isOutdatedPathLock(request *wire.Request) bool {
	return c.version < wire.TreeVersion && c.connection != nil && c.mount == nil && c.pathLocks.addRequest(request)
}
