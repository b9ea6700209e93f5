package pathlock

import (
	"errors"
	"fmt"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// An NFS 3 client keeps the entries of a directory while its change time stays the same, as it does within one tick
// of the server's clock. So a writer advances that time past its last change before it releases its lock.

const (
	// recentChangeTime covers the longest tick and a difference between the clocks.
	recentChangeTime = 2 * time.Second
	// publishTimeout ends the wait for the next tick.
	publishTimeout                         = 2 * recentChangeTime
	minPublishInterval, maxPublishInterval = time.Millisecond, 50 * time.Millisecond
)

// directoryState is a directory on NFS 3 at the time of a grant.
type directoryState struct {
	path string
	// changeTime is zero if the next change may not advance it.
	changeTime unix.StatxTimestamp
}

func readDirectoryState(directory string) directoryState {
	stat, err := fetchAttributes(directory)
	if err != nil || time.Since(time.Unix(stat.Ctime.Sec, int64(stat.Ctime.Nsec))) < recentChangeTime {
		return directoryState{path: directory}
	}
	return directoryState{directory, stat.Ctime}
}

// publishChanges makes every client's next revalidation drop the directory's entries, if they may have changed.
func (d directoryState) publishChanges() error {
	initial, err := fetchAttributes(d.path)
	if err == nil && initial.Ctime == d.changeTime {
		return nil
	}
	var sleepTime time.Duration
	for interval, current := time.Duration(0), initial; err == nil && current.Ctime == initial.Ctime; {
		if sleepTime += interval; sleepTime > publishTimeout {
			err = fmt.Errorf("its change time has not advanced in %v", publishTimeout)
			break
		}
		time.Sleep(interval)
		interval = min(max(2*interval, minPublishInterval), maxPublishInterval)
		if err = touchDirectory(d.path); err == nil {
			current, err = fetchAttributes(d.path)
		}
	}
	// A caller that may not set the times has not changed the entries either.
	if err == nil || isUnreachable(err) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EROFS) {
		return nil
	}
	return fmt.Errorf("%w of %q: %w", ErrFlush, d.path, err)
}

// touchDirectory keeps the modification time if the caller is the owner, who alone can have set it.
func touchDirectory(directory string) error {
	if unix.UtimesNano(directory, []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_OMIT}}) == nil {
		return nil
	}
	return unix.UtimesNano(directory, nil)
}

// publishEntry is publishChanges for the directories from state, which is of r.directory, down to the file.
func (r *Resolution) publishEntry(state directoryState) (err error) {
	if stat, _ := fetchAttributes(r.Path); stat.Ino != r.file.number {
		state = directoryState{path: state.path}
	}
	for directory := path.Dir(r.Path); len(directory) > len(state.path); directory = path.Dir(directory) {
		err = errors.Join(err, directoryState{path: directory}.publishChanges())
	}
	return errors.Join(err, state.publishChanges())
}

// CoverDirectory gives directory the coherence that the file's own directory has: its entries are now current on this
// machine, and Unlock makes the changes to them visible to the next holder that covers it.
func (l *Lock) CoverDirectory(directory string) error {
	if err := Revalidate(directory); err != nil || !l.isWriter {
		return err
	}
	var usage unix.Statfs_t
	if unix.Statfs(directory, &usage) != nil || usage.Type != unix.NFS_SUPER_MAGIC {
		return nil //nolint:nilerr // Revalidate has accepted the error.
	}
	covered, err := resolveNames(loftlock.File{Path: directory}, "/", "", nil, nil)
	if err != nil || !covered.volume.isNFS3 || covered.Path == l.resolution.directory {
		return nil //nolint:nilerr // A working directory can be usable although its path is not.
	}
	state := readDirectoryState(covered.Path)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushers = append(l.flushers, func(*recordLockIndex) error { return state.publishChanges() })
	return nil
}
