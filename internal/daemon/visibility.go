package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A user who is no operator reads only the names of its own locks, and those that it names itself.

const (
	// A listing confirms each of its known directories that has a lock below it. So that names cannot be guessed
	// component by component, a user may ask about nameQuotaCount different ones in each nameQuotaInterval.
	nameQuotaCount    = 4 * wire.MaxKnownDirectoryCount
	nameQuotaInterval = time.Minute
)

var errConcealed = errors.New("only operators may list the paths that other users have locked; to lock a file with several " +
	"hard links, rebuild the program or update the Python package")

// nameQuota holds the hashes of the directories that each user has asked about since startTime.
type nameQuota struct {
	startTime time.Duration
	seed      maphash.Seed
	hashes    map[uint32][]uint64
}

// admitDirectories reports whether userID may ask about directories at the time now.
func (q *nameQuota) admitDirectories(userID uint32, directories [][]byte, now time.Duration) bool {
	if q.hashes == nil || now-q.startTime >= nameQuotaInterval {
		*q = nameQuota{startTime: now, seed: maphash.MakeSeed(), hashes: map[uint32][]uint64{}}
	}
	hashes := q.hashes[userID]
	for _, directory := range directories {
		if hash := maphash.Bytes(q.seed, directory); !slices.Contains(hashes, hash) {
			hashes = append(hashes, hash)
		}
	}
	if len(hashes) > nameQuotaCount {
		return false
	}
	q.hashes[userID] = hashes
	return true
}

// restrictFilter sets filter.ViewerID for the client of call. If it returns false, it has failed call.
func (l *lister) restrictFilter(call adminCall, filter *wire.LockFilter) bool {
	if filter.ViewerID = nil; call.client.isOperator {
		return true
	}
	filter.ViewerID = new(call.client.userID)
	if !l.nameQuota.admitDirectories(call.client.userID, filter.KnownDirectories, l.daemon.now) {
		call.fail(wire.StatusUnavailable, fmt.Errorf("user %d has searched more than %d directories for hard links within %v: try again",
			call.client.userID, nameQuotaCount, nameQuotaInterval))
		return false
	}
	return true
}

// IsVisible implements requester.LockCollector.
func (s *lockScan) IsVisible(session engine.SessionID) bool {
	viewerID, c := s.filter.ViewerID, s.daemon.sessions[session]
	return viewerID == nil || c.userID == *viewerID || c.displayUserID == *viewerID // They differ for a process on another user's mount.
}

// checkConcealment returns an error if the caller would take a concealed name of listing, which may be nil, for a path.
func checkConcealment(filter *wire.LockFilter, listing *wire.LockListing) error {
	isConcealed := func(lock *wire.ListedLock) bool { return lock.ConcealedCount > 0 }
	if listing != nil && len(filter.KnownDirectories) == 0 && slices.ContainsFunc(listing.Locks, isConcealed) {
		return errConcealed
	}
	return nil
}

// restrictStatus returns status without the names that c may not read.
func (c *client) restrictStatus(status wire.NodeStatus) wire.NodeStatus {
	if !c.isOperator {
		return removeNames(status)
	}
	return status
}

func removeNames(status wire.NodeStatus) wire.NodeStatus {
	if status.Engine != nil {
		status.Engine = new(*status.Engine)
		status.Engine.HotGroups = nil
	}
	return status
}

func encodeWithoutNames(status wire.ClusterStatus) ([]byte, error) {
	status.Nodes = slices.Clone(status.Nodes)
	for index := range status.Nodes {
		status.Nodes[index] = removeNames(status.Nodes[index])
	}
	return json.Marshal(status)
}

// readProcessOwner returns the user of process pid, or root if that is unknown.
func readProcessOwner(pid int32) uint32 {
	var stat unix.Stat_t
	_ = unix.Stat(fmt.Sprint("/proc/", pid), &stat) // A failure leaves zero.
	return stat.Uid
}
