package lockfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// The declarations of lockspace.go name a directory by its file handle, which differs between an NFS server's disk and its
// clients, and between versions of NFS. The inode number and the change time are equal, but the latter changes. So a
// starting mount passes a barrier, at which each mount declares its lockspace for the current state of its directories
// (journal/bug-mount-two-lockspaces.md).

const (
	// comparisonTimeout exceeds the removal of a dead node and the kill of a frozen mount.
	comparisonTimeout = 30 * time.Second
	// publicationTimeout bounds the delay of a starting mount by another mount's source.
	publicationTimeout = 2 * time.Second
)

var errDirectoryChanged = errors.New("a mount in another lockspace has a directory with the same inode number, and both keep changing")

// sourceComparison compares the source with those of the mounts that have another format of file handles.
type sourceComparison struct {
	fs           *fileSystem
	handleFormat string
	// unknownStates are those of the directories at the start of the mount, without their change times.
	unknownStates []directoryState

	// mutex guards published, and orders the publications.
	mutex sync.Mutex
	// published has the locks of each declaration of a directory's state.
	published map[declaration][]*loftlock.Lock
}

// newSourceComparison returns nil for a source on another mount, which takes the locks of its own lockspace.
func (fs *fileSystem) newSourceComparison() *sourceComparison {
	format := fs.source.fileSystemType
	switch {
	case format == "fuse."+fs.String():
		return nil
	case fs.source.isNFS:
		format += readNFSVersion(fs.source.descriptor)
	case !slices.Contains(coherentTypes, format):
		format = fmt.Sprint(fs.client.Node(), ":", fs.source.device)
	}
	c := &sourceComparison{fs: fs, handleFormat: format, published: map[declaration][]*loftlock.Lock{}}
	for _, directory := range fs.source.iterateDirectories {
		inode := fmt.Sprint(directory.inode)
		c.unknownStates = append(c.unknownStates, directoryState{inode, inode + unknownTimeSuffix, inode + unknownTimeSuffix})
	}
	return c
}

// readNFSVersion returns the mount option with the version, or an empty string.
func readNFSVersion(descriptor int) string {
	if mount, err := readMountInfo(descriptor); err == nil {
		for option := range strings.SplitSeq(mount.VFSOptions, ",") {
			if strings.HasPrefix(option, "vers=") {
				return option
			}
		}
	}
	return ""
}

func (c *sourceComparison) getBarrier() barrier {
	return barrier{c.fs.client, loftlock.Resource{Lockspace: registryLockspace, Name: "comparison"}, &c.fs.gate}
}

// allMountsName is declared by each mount.
const allMountsName = "mounts"

func (c *sourceComparison) listDeclarations(name string) []declaration {
	return []declaration{
		{"format/" + name, c.handleFormat, "has another format of file handles"},
		newLockspaceDeclaration("lockspace/"+name, c.fs.lockspace, c.fs.passthrough.usesPassthrough()),
	}
}

// checkName returns a mismatchError if name is declared with another format and with another lockspace. If all formats are
// equal, the file handles have decided, and they tell a snapshot from its origin.
func (c *sourceComparison) checkName(ctx context.Context, name string) (err error) {
	for _, declared := range c.listDeclarations(name) {
		if err = c.fs.checkDeclaration(ctx, declared); !isMismatch(err) {
			break
		}
	}
	return err
}

// registerMount makes this mount answer the comparisons of those that start later.
func (c *sourceComparison) registerMount(ctx context.Context) error {
	if c == nil {
		return nil
	}
	for _, declared := range c.listDeclarations(allMountsName) {
		if _, err := c.fs.holdDeclaration(ctx, declared); err != nil {
			return err
		}
	}
	return caller{}.waitForChannel(ctx, c.getBarrier().hold(c.fs.lifetime, c.publishStates, nil))
}

// readStates returns unknownStates if the source does not answer within publicationTimeout. It needs the mutex.
func (c *sourceComparison) readStates() []directoryState {
	if health := c.fs.monitor.health.Load(); health != nil && health.HangTime >= publicationTimeout {
		return c.unknownStates
	}
	result := make(chan []directoryState, 1)
	go func() { result <- c.fs.source.listDirectoryStates() }()
	select {
	case states := <-result:
		return states
	case <-time.After(publicationTimeout):
		return c.unknownStates
	}
}

// publishStates replaces the published declarations.
func (c *sourceComparison) publishStates() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var current []declaration
	for depth, state := range c.readStates() {
		for _, key := range state {
			name, _ := getDeclarationNames(depth, key)
			current = append(current, c.listDeclarations(name)...)
		}
	}
	for declared, locks := range c.published {
		if !slices.Contains(current, declared) {
			for _, lock := range slices.Backward(locks) {
				_ = lock.UnlockAsync() // It fails only if the lock is lost.
			}
			delete(c.published, declared)
		}
	}
	for _, declared := range current {
		if c.published[declared] == nil {
			c.published[declared], _ = c.fs.holdDeclaration(c.fs.lifetime, declared) // It fails if the mount stops.
		}
	}
}

// directoryState has a directory's inode number: alone, with the second of its change time, and with its whole change time. A
// difference in any of them tells two directories apart, and the first ones last while the directory is busy.
type directoryState [3]string

// unknownTimeSuffix replaces the change time in the state of a directory whose source hangs. It matches every time.
const unknownTimeSuffix = "-unknown"

// listDirectoryStates returns the state of the source, and then of each of its ancestors.
func (s *source) listDirectoryStates() (states []directoryState) {
	for path, directory := range s.iterateDirectories {
		var stat unix.Statx_t
		if unix.Statx(s.descriptor, path, unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_CTIME, &stat) != nil {
			break
		}
		second := fmt.Sprintf("%d-%d", directory.inode, stat.Ctime.Sec)
		states = append(states, directoryState{fmt.Sprint(directory.inode), second, fmt.Sprintf("%s.%09d", second, stat.Ctime.Nsec)})
	}
	return states
}

// compareSources fails if a mount with another lockspace and another format of file handles serves some of the same files.
func (c *sourceComparison) compareSources(ctx context.Context) error {
	if err := c.registerMount(ctx); c == nil || err != nil {
		return err
	}
	if err := c.checkName(ctx, allMountsName); !isMismatch(err) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	results := slices.Repeat([]error{errDirectoryChanged}, len(c.fs.source.listDirectoryStates()))
	for deadline := time.Now().Add(mismatchTimeout); ; {
		isFinal := time.Now().After(deadline)
		err := c.compareStates(ctx, results)
		if index := slices.IndexFunc(results, isMismatch); index >= 0 && isFinal {
			return fmt.Errorf("%w; if one source is a snapshot of the other, touch the directory that is the upper source", results[index])
		}
		if err == nil && cmp.Or(results...) == nil {
			return nil
		}
		if err != nil || sleepContext(ctx, mismatchPollInterval) != nil {
			return fmt.Errorf("compare it with the other mounts' sources within %v: %w", comparisonTimeout, cmp.Or(err, cmp.Or(results...)))
		}
	}
}

// compareStates sets the element of results of each directory whose deciding key does not change during the call.
func (c *sourceComparison) compareStates(ctx context.Context, results []error) error {
	states := c.fs.source.listDirectoryStates()
	if err := c.getBarrier().pass(ctx); err != nil {
		return fmt.Errorf("a mount does not answer: %w", err)
	}
	keyIndexes, mismatches := make([]int, len(states)), make([]error, len(states))
	for depth, state := range states {
		for index, key := range state {
			keyIndexes[depth], mismatches[depth] = index, c.checkKey(ctx, depth, key)
			if mismatches[depth] == nil {
				break
			} else if !isMismatch(mismatches[depth]) {
				return mismatches[depth]
			}
		}
	}
	for depth, state := range c.fs.source.listDirectoryStates() {
		if depth < min(len(states), len(results)) && state[keyIndexes[depth]] == states[depth][keyIndexes[depth]] {
			results[depth] = mismatches[depth]
		}
	}
	for depth, state := range states[:min(len(states), len(results))] {
		if keyIndexes[depth] == 0 { // No other source has the inode number.
			continue
		}
		if err := c.checkKey(ctx, depth, state[0]+unknownTimeSuffix); isMismatch(err) {
			results[depth] = fmt.Errorf("by the inode numbers, since that mount's source does not answer, %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkKey is checkName for an element of the state of the directory that is depth levels above the source.
func (c *sourceComparison) checkKey(ctx context.Context, depth int, key string) error {
	_, names := getDeclarationNames(depth, key)
	for _, name := range names {
		if err := c.checkName(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
