package lockfs

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	clientsession "github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A change of names learns the holders of a name by a try-lock, which it keeps, since a path lock that is granted before the
// change has ended can still see the old state. Only after a failure does it ask for a dump. Whatever that may lack counts
// as an exclusive holder, and a refusal beside such a holder is repeated.

// changeLabels mark a change's lock, which is no path lock.
var changeLabels, _ = loftlock.NewLabels(map[string]string{"mount": "rename"}) // They are valid.

func isChangeLock(holder loftlock.LockEntry) bool { return holder.Labels == changeLabels }

// unknownHolder stands for the holders that a dump lacks.
var unknownHolder = loftlock.LockEntry{Mode: loftlock.EX}

const (
	// maxPendingLockCount bounds the unanswered try-locks of one change.
	maxPendingLockCount = 256
	// maxBatchedDumpCount times maxQueryCount is the daemon's limit for one connection.
	maxBatchedDumpCount = 4
	// minTruncatedCount is the length below which a dump omits only the locks of silent nodes.
	minTruncatedCount = 16
)

// changeLocks has the locks and the dumps of one attempt of a change.
type changeLocks struct {
	fs  *fileSystem
	ctx context.Context
	// granted has the try-locks. A resource that has one in EX has no entry in dumps.
	granted map[loftlock.Resource]*loftlock.Lock
	dumps   map[loftlock.Resource]loftlock.LockDump
	// hasDoubt is set if a later attempt may find fewer holders, or learn their processes.
	hasDoubt bool
}

func newChangeLocks(ctx context.Context, fs *fileSystem) changeLocks {
	return changeLocks{fs: fs, ctx: ctx, granted: map[loftlock.Resource]*loftlock.Lock{}, dumps: map[loftlock.Resource]loftlock.LockDump{}}
}

// getHolders returns the holders above NL that lockOrList or listOrLock has found for targets.
func (l *changeLocks) getHolders(targets ...loftlock.Resource) (holders []loftlock.LockEntry) {
	for _, target := range targets {
		holders = append(holders, l.dumps[target].Granted...)
	}
	return slices.DeleteFunc(holders, func(holder loftlock.LockEntry) bool { return holder.Mode == loftlock.NL })
}

// selectUnknown returns each of targets once that a lock can have, and that the attempt has yet to examine.
func (l *changeLocks) selectUnknown(targets []loftlock.Resource) (unknown []loftlock.Resource) {
	isSelected := map[loftlock.Resource]bool{}
	for _, target := range targets {
		_, isListed := l.dumps[target]
		if target.Name != "" && len(target.Name) <= loftlock.MaxNameLength && !isListed && l.granted[target] == nil && !isSelected[target] {
			unknown, isSelected[target] = append(unknown, target), true
		}
	}
	return unknown
}

// lockOrList locks each of targets that is free, and lists the holders of the others. It keeps writers from those that have only readers.
func (l *changeLocks) lockOrList(targets ...loftlock.Resource) error {
	failed, err := l.tryLocks(l.selectUnknown(targets), loftlock.EX)
	if err == nil {
		err = l.queryDumps(failed)
	}
	if err != nil {
		return err
	}
	var shared []loftlock.Resource
	for _, target := range failed {
		switch holders := l.getHolders(target); {
		case isTruncated(l.dumps[target]) && !slices.ContainsFunc(holders, isWriter):
			if err := l.addOmittedReaders(target); err != nil {
				return err
			}
		case len(holders) == 0 || !linksearch.HasAllHolders(l.dumps[target]):
			l.addUnknownHolder(target)
		case !slices.ContainsFunc(holders, isWriter):
			shared = append(shared, target)
		}
	}
	failed, err = l.tryLocks(shared, loftlock.PR)
	for _, target := range failed {
		l.addUnknownHolder(target)
	}
	return err
}

// listOrLock lists the holders of targets, and locks one only if its dump is incomplete.
func (l *changeLocks) listOrLock(targets ...loftlock.Resource) error {
	targets = l.selectUnknown(targets)
	if err := l.queryDumps(targets); err != nil {
		return err
	}
	incomplete := slices.DeleteFunc(targets, func(target loftlock.Resource) bool { return linksearch.HasAllHolders(l.dumps[target]) })
	for _, target := range incomplete {
		delete(l.dumps, target)
	}
	return l.lockOrList(incomplete...)
}

func isWriter(holder loftlock.LockEntry) bool { return holder.Mode.Covers(loftlock.CW) }

func isTruncated(dump loftlock.LockDump) bool {
	return dump.DemotedNode == 0 && dump.OmittedCount > 0 && len(dump.Granted) >= minTruncatedCount
}

func (l *changeLocks) addUnknownHolder(target loftlock.Resource) {
	dump := l.dumps[target]
	l.hasDoubt = l.hasDoubt || !isTruncated(dump)
	dump.Granted = append(dump.Granted, unknownHolder)
	l.dumps[target] = dump
}

// addOmittedReaders adds one holder for those that the dump of target omits. It is a reader if a try-lock shows that there is no writer.
func (l *changeLocks) addOmittedReaders(target loftlock.Resource) error {
	readerMode, tryMode := loftlock.PR, loftlock.PR
	if strings.HasPrefix(target.Name, resource.FormatTreeName("")) { // A writer's intention lock has PR.
		readerMode, tryMode = loftlock.CR, loftlock.CW
	}
	failed, err := l.tryLocks([]loftlock.Resource{target}, tryMode)
	if dump := l.dumps[target]; len(failed) == 0 {
		dump.Granted = append(dump.Granted, loftlock.LockEntry{Mode: readerMode})
		l.dumps[target] = dump
	} else {
		l.addUnknownHolder(target)
	}
	return err
}

func newDumpRequest(target loftlock.Resource) wire.AdminRequest {
	return wire.AdminRequest{
		Command: wire.AdminLocks, Lockspace: []byte(target.Lockspace), Name: []byte(target.Name), Kind: clientsession.Kind(target.Kind).ToProtocol(),
	}
}

// queryDumps stores the dump of each of targets, without the locks of changes.
func (l *changeLocks) queryDumps(targets []loftlock.Resource) error {
	client := l.fs.client
	for batch := range slices.Chunk(targets, maxBatchedDumpCount) {
		var dumps []loftlock.LockDump
		if err := l.fs.runQuery(l.ctx, func() error {
			dumps = make([]loftlock.LockDump, len(batch))
			var calls []clientsession.AdminCall
			for index, target := range batch {
				calls = append(calls, clientsession.AdminCall{Answer: &dumps[index], Command: newDumpRequest(target)})
			}
			return (*clientsession.Client)(client).CallAdminBatch(l.ctx, calls...)
		}); err != nil {
			return err
		}
		for index, dump := range dumps {
			dump.Granted = slices.DeleteFunc(dump.Granted, isChangeLock)
			l.dumps[batch[index]] = dump
			l.hasDoubt = l.hasDoubt || slices.ContainsFunc(dump.Granted, isSilentHolder)
		}
	}
	return nil
}

// tryLocks returns the targets that it could not lock.
func (l *changeLocks) tryLocks(targets []loftlock.Resource, mode loftlock.Mode) (failed []loftlock.Resource, err error) {
	type answer struct {
		target loftlock.Resource
		loftlock.Result
	}
	client, labeledOptions := l.fs.client, append(slices.Clip(tryOptions), loftlock.WithLabels(changeLabels))
	for batch := range slices.Chunk(targets, maxPendingLockCount) {
		answers := make(chan answer, len(batch))
		client.BeginBatch()
		for _, target := range batch {
			deliver := func(result loftlock.Result) { answers <- answer{target, result} }
			_, sendErr := client.LockAsync(target, mode, deliver, labeledOptions...)
			if errors.Is(sendErr, errors.ErrUnsupported) { // The connection was made by a release without labels.
				_, sendErr = client.LockAsync(target, mode, deliver, tryOptions...)
			}
			if sendErr != nil {
				deliver(loftlock.Result{Err: sendErr})
			}
		}
		client.EndBatch()
		for pendingCount := len(batch); pendingCount > 0; pendingCount-- {
			select {
			case next := <-answers:
				if _, isRefused := errors.AsType[*loftlock.MemoryLimitError](next.Err); isRefused || errors.Is(next.Err, loftlock.ErrWouldBlock) {
					failed = append(failed, next.target)
				} else if err = errors.Join(err, next.Err); next.Err == nil {
					l.granted[next.target] = next.Lock
				}
			case <-l.ctx.Done():
				go func() {
					for range pendingCount {
						if late := <-answers; late.Err == nil {
							_ = late.Lock.UnlockAsync() // It fails only if the lock is lost.
						}
					}
				}()
				return nil, l.ctx.Err()
			}
		}
	}
	return failed, err
}

// barrierTimeout bounds passBarriers. A mount may be silent, or wait for the locks that the change holds.
const barrierTimeout = time.Second

// passBarriers ends the proxies of finished writers, and the flocks of closed files, among the holders in dumps.
// It skips the names in results, adds the others with their success, and reports whether there were any.
func (l *changeLocks) passBarriers(results map[string]bool) (hasTried bool) {
	ctx, cancel := context.WithTimeout(l.ctx, barrierTimeout)
	defer cancel()
	var names []string
	for target := range l.dumps {
		_, wasTried := results[target.Name]
		if !wasTried && (strings.HasPrefix(target.Name, entryFamily) || strings.HasPrefix(target.Name, flockFamily)) && len(l.getHolders(target)) > 0 {
			names, results[target.Name] = append(names, target.Name), false
		}
	}
	for batch := range slices.Chunk(names, maxPendingLockCount) {
		var passes sync.WaitGroup
		errs := make([]error, len(batch))
		for index, name := range batch {
			passes.Go(func() { errs[index] = l.fs.getNameBarrier(name).pass(ctx) })
		}
		passes.Wait()
		for index, name := range batch {
			results[name] = errs[index] == nil
		}
	}
	return len(names) > 0
}

// unlockResource releases the try-lock of target, if there is one, and waits for the confirmation.
func (l *changeLocks) unlockResource(target loftlock.Resource) error {
	lock := l.granted[target]
	if delete(l.granted, target); lock == nil {
		return nil
	}
	return lock.Unlock(l.ctx)
}

// unlockAll does not wait. A client's try-lock that overtakes a release is repeated; see pathlock.
func (l *changeLocks) unlockAll() {
	l.fs.client.BeginBatch()
	defer l.fs.client.EndBatch()
	for _, lock := range l.granted {
		_ = lock.UnlockAsync() // It fails only if the lock is lost.
	}
}
