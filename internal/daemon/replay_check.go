package daemon

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// isInventedLock reports whether request replays a held lock on a resource on which the session had none when the
// predecessor stopped. A partial copy would accept it, since it has no record to compare it with.
func (s *inheritedSession) isInventedLock(request *wire.Request) bool {
	if s.saved == nil || s.saved.Stamp != 0 || request.Type != wire.RequestLock || request.Replay.Ticket != 0 || request.Range != nil {
		return false
	}
	if s.savedTargets == nil {
		s.savedTargets = listSavedTargets(s.saved.Replays)
	}
	for kind, mode := range request.Modes {
		if mode == resource.NoMode || len(s.savedTargets) == 0 {
			continue
		}
		if _, isFound := slices.BinarySearch(s.savedTargets, hashTarget(request, kind)); !isFound {
			return true
		}
	}
	return false
}

// listSavedTargets returns the sorted results of hashTarget for frames. The result is never nil, and empty if a frame is malformed.
func listSavedTargets(frames []byte) []uint64 {
	targets := []uint64{}
	for len(frames) > 0 {
		var request wire.Request
		body, rest, err := wire.SplitFrame(frames, wire.MaxRequestFrameLength)
		if frames = rest; err != nil || request.Decode(body) != nil {
			return targets[:0]
		}
		for kind, mode := range request.Modes {
			if request.Type == wire.RequestLock && mode != resource.NoMode {
				targets = append(targets, hashTarget(&request, kind))
			}
		}
	}
	slices.Sort(targets)
	return targets
}
