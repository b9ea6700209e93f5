package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Scope widens what a path lock excludes; see docs/trees.md. A lock with a scope has the mode PR or EX.
type Scope struct {
	// Tree makes the lock conflict with the path locks of any kind below its directory.
	Tree bool
	// Enforce makes the lock wait for the conflicting users of a Loftlock mount, and makes later ones wait.
	// The holder's process and its descendants are exempt.
	Enforce bool
}

// ErrNotEnforceable is wrapped by the error for a path that cannot have an enforced lock.
var ErrNotEnforceable = errors.New("cannot enforce the lock")

// ObstacleError says which lock below a tree, or of a mount's user, has kept a lock with a scope from being granted.
type ObstacleError struct {
	// Obstacle is the request that was not granted.
	Obstacle loftlock.SetMember
	Err      error
}

func (e *ObstacleError) Error() string {
	if strings.HasPrefix(e.Obstacle.Resource.Name, resource.TreePrefix) {
		return fmt.Sprintf("a path below the directory is locked (name %q): %v", e.Obstacle.Resource.Name, e.Err)
	}
	return fmt.Sprintf("a program uses the path through a mount (name %q): %v", e.Obstacle.Resource.Name, e.Err)
}

func (e *ObstacleError) Unwrap() error { return e.Err }

// A job below a tree may need a further lock or file before it can finish. So the tree lock waits in attempts, and
// holds nothing between two of them. Their length has no limit, so that one of them outlasts the holders below.
const (
	minAttemptTimeout = 2 * time.Second
	// A pause has half the length of the attempt before it, and ends once a try-lock finds the obstacle gone.
	pauseDivisor      = 2
	pausePollInterval = 100 * time.Millisecond
	// idleReleaseTimeout is the time that an enforced try-lock gives the mounts to release their idle locks.
	idleReleaseTimeout = time.Second
)

// accessAttribute is the access name of a file's directory entry on a mount that enforces locks.
const accessAttribute = "system.loftlock.access"

// AcquireScope is [Acquire] for a lock with a scope. The options apply only to the names of the path itself.
func AcquireScope(
	ctx context.Context, client *loftlock.Client, file loftlock.File, kind loftlock.Kind, mode loftlock.Mode, scope Scope,
	options ...loftlock.Option,
) (lock *Lock, err error) {
	if scope == (Scope{}) {
		return Acquire(ctx, client, file, kind, mode, options...)
	}
	request := scopeRequest{client: client, scope: scope, options: options, members: []Member{{file, kind, mode}}}
	guards, err := request.acquire(ctx, func() (func(context.Context) error, error) {
		lock, err = Acquire(ctx, client, file, kind, mode, options...)
		return lock.Unlock, err
	})
	if err != nil {
		return nil, err
	}
	lock.guards = guards
	// The holders below the directory may have changed it during the wait.
	if err := callStorage(ctx, lock.resolution.revalidateCaches); err != nil {
		_ = lock.Unlock(ctx) // err is the one to report.
		return nil, err
	}
	return lock, nil
}

// guardPhase says when a lock of a scope is taken, and for how long.
type guardPhase int

const (
	// anchorPhase keeps other jobs from renaming the directories above the path on a mount.
	anchorPhase guardPhase = iota
	// treePhase and accessPhase have the guards, and summaryPhase makes the mounts lock a directory's entries one by one.
	treePhase
	// spellingPhase has the other tree names, so that a waiter for the locks below its directory holds none of those.
	spellingPhase
	summaryPhase
	accessPhase
	// barrierPhase has the locks that are released at once. They wait for open files, and for what earlier jobs have left.
	barrierPhase
	phaseCount
)

type guardPlan [phaseCount][]loftlock.SetMember

// addGuard adds the lock of name for a lock in mode, and its barrier.
func (p *guardPlan) addGuard(phase guardPhase, name Name, mode loftlock.Mode) {
	if mode == loftlock.PR {
		mode = loftlock.CW
	}
	p[phase] = append(p[phase], loftlock.SetMember{Resource: name.Resource(guardKind), Mode: mode})
	p[barrierPhase] = append(p[barrierPhase], loftlock.SetMember{Resource: name.Resource(nestedKind), Mode: mode})
}

// addPath adds the locks of scope for r.
func (p *guardPlan) addPath(r *Resolution, scope Scope, mode loftlock.Mode) error {
	lockspace := r.volume.lockspace
	volumeNames := r.listVolumeTreeNames()
	anchors := volumeNames.above
	if scope.Tree {
		anchors = append(anchors, volumeNames.own...)
		for _, name := range volumeNames.own {
			p.addGuard(treePhase, name, mode)
		}
		for _, name := range r.listTreeNames().own[len(volumeNames.own):] {
			p.addGuard(spellingPhase, name, mode)
		}
	}
	if r.IsOnMount() {
		for _, name := range anchors {
			p[anchorPhase] = append(p[anchorPhase], loftlock.SetMember{Resource: name.Resource(anchorKind), Mode: loftlock.CR})
		}
	}
	if !scope.Enforce {
		return nil
	}
	isDirectory := r.file.isDirectory
	switch {
	case r.volume.mount.FSType != mountType:
		return fmt.Errorf("%w: %q is on a file system of type %s, and only a Loftlock mount sees the calls of other programs",
			ErrNotEnforceable, r.Path, r.volume.mount.FSType)
	case !r.IsOnMount():
		return fmt.Errorf("%w: %q is on a mount of another lockspace than %q", ErrNotEnforceable, r.Path, r.volume.lockspace)
	case isDirectory && !scope.Tree:
		return fmt.Errorf("%w: %q is a directory, which needs a tree lock", ErrNotEnforceable, r.Path)
	}
	entryName := r.entryAccessName
	if entryName == "" { // Only the mount knows the directory above a mount point.
		var err error
		if entryName, err = readMountAttribute(r.Path, accessAttribute); err != nil {
			return fmt.Errorf("%w: %w", ErrNotEnforceable, err)
		}
	}
	if entryName != "" {
		summary := loftlock.Resource{Lockspace: lockspace, Name: path.Dir(entryName), Kind: loftlock.Write}
		p[summaryPhase] = append(p[summaryPhase], loftlock.SetMember{Resource: summary, Mode: loftlock.CW})
		p.addGuard(accessPhase, Name{Lockspace: lockspace, Name: entryName}, mode)
	}
	if r.exists {
		p.addGuard(accessPhase, Name{Lockspace: lockspace, Name: resource.FormatInodeAccessName(r.file.number)}, mode)
	}
	if isDirectory {
		name := resource.FormatPathAccessName(strings.TrimPrefix(r.pathNames[1].Name, r.volume.trees[1].family))
		p.addGuard(accessPhase, Name{Lockspace: lockspace, Name: name}, mode)
	}
	if r.exists && !isDirectory {
		opened := Name{Lockspace: lockspace, Name: fmt.Sprint("inode/", r.file.number)}
		p[barrierPhase] = append(p[barrierPhase], loftlock.SetMember{Resource: opened.Resource(loftlock.Open), Mode: mode})
	}
	return nil
}

// guardSet has the granted locks of a scope. nil has none.
type guardSet struct {
	table *intentionTable
	locks []*loftlock.Lock
	// barrierSequence is above the sequence numbers of the locks that have outlasted an earlier job.
	barrierSequence uint64
	// The mutex of table guards these: the callback of OnScopeBlocking, and the last waiter's mode.
	callback   func(loftlock.Mode)
	waiterMode loftlock.Mode
}

func (g *guardSet) getSequence() (sequence uint64) {
	if g != nil {
		sequence = g.barrierSequence
		for _, lock := range g.locks {
			sequence = max(sequence, lock.Sequence())
		}
	}
	return sequence
}

// release returns the locks that the caller must release, the last of them first.
func (g *guardSet) release() []*loftlock.Lock {
	if g == nil {
		return nil
	}
	g.table.mutex.Lock()
	defer g.table.mutex.Unlock()
	for _, lock := range g.locks {
		delete(g.table.guards, lock)
	}
	return g.locks
}

// scopeRequest adds a scope to the locks of members.
type scopeRequest struct {
	client  *loftlock.Client
	scope   Scope
	options []loftlock.Option
	members []Member
}

// acquire calls acquireNames in each attempt, and its unlock after each that fails.
func (s *scopeRequest) acquire(ctx context.Context, acquireNames func() (unlock func(context.Context) error, err error)) (*guardSet, error) {
	for _, member := range s.members {
		if member.Mode != loftlock.PR && member.Mode != loftlock.EX {
			return nil, fmt.Errorf("%w: the mode of a tree lock or enforced lock is %v: expected PR or EX", loftlock.ErrInvalid, member.Mode)
		}
	}
	if _, err := s.createPlan(ctx); err != nil { // A refusal does not wait for a holder.
		return nil, err
	}
	for timeout := minAttemptTimeout; ; {
		unlock, err := acquireNames()
		if err != nil {
			return nil, err
		}
		guards := &guardSet{table: getIntentionTable(s.client)}
		obstacle, err := s.runAttempt(ctx, guards, timeout)
		if err == nil {
			return guards, nil
		}
		_ = releaseLocks(ctx, s.client, guards.release()) // They are released in any case, as are the names.
		_ = unlock(ctx)
		switch {
		case errors.Is(err, errPlanChanged):
			continue
		case obstacle == nil:
			return nil, err
		case session.HasNoWait(s.options):
			return nil, &ObstacleError{*obstacle, cmp.Or(ctx.Err(), loftlock.ErrWouldBlock)}
		}
		if s.pauseForObstacle(ctx, *obstacle, timeout/pauseDivisor); ctx.Err() != nil {
			return nil, &ObstacleError{*obstacle, ctx.Err()}
		}
		timeout = extendAttemptTimeout(timeout)
	}
}

func extendAttemptTimeout(timeout time.Duration) time.Duration { return 2 * timeout }

func (s *scopeRequest) createPlan(ctx context.Context) (guardPlan, error) {
	request, err := newSetRequest(ctx, s.client, s.members, nil)
	if err != nil {
		return guardPlan{}, err
	}
	var plan guardPlan
	err = callStorage(ctx, func() error { // It may outlast ctx.
		cache, checkedMounts := newDirectoryCache(newListingCache(len(s.members))), map[string]bool{}
		// The paths of the members in PR, and the resolutions of those in EX.
		sharedPaths, writers := map[Name]string{}, []*Resolution(nil)
		for index, member := range request.members {
			r, err := request.resolveFile(ctx, cache, index, nil)
			if err != nil {
				return fmt.Errorf("path %q: %w", member.File.Path, err)
			}
			if s.scope.Enforce && r.IsOnMount() && !checkedMounts[r.volume.loftlockMountpoint] {
				checkedMounts[r.volume.loftlockMountpoint] = true
				if _, err := readMountAttribute(r.volume.loftlockMountpoint, accessAttribute); errors.Is(err, unix.EOPNOTSUPP) {
					return fmt.Errorf("%w: the mount at %q has --passthrough, so it does not see all reads and mappings", ErrNotEnforceable, r.volume.loftlockMountpoint)
				} else if err != nil {
					return fmt.Errorf("%w: %w", ErrNotEnforceable, err)
				}
			}
			if err := plan.addPath(r, s.scope, member.Mode); err != nil {
				return err
			}
			if s.scope.Tree && member.Mode == loftlock.PR {
				for _, name := range r.listTreeNames().own {
					sharedPaths[name] = r.Path
				}
			} else if s.scope.Tree {
				writers = append(writers, r)
			}
		}
		return checkNestedTrees(sharedPaths, writers)
	})
	if err != nil {
		return guardPlan{}, err
	}
	return plan, nil
}

// checkNestedTrees refuses a set with a writer below one of its shared trees, whose paths sharedPaths has by tree name.
func checkNestedTrees(sharedPaths map[Name]string, writers []*Resolution) error {
	for _, writer := range writers {
		for _, name := range writer.listTreeNames().above {
			if sharedPath, isShared := sharedPaths[name]; isShared {
				return fmt.Errorf("%w: %q is exclusive, and below the shared tree %q: lock that tree exclusively, or only its other directories",
					loftlock.ErrInvalid, writer.Path, sharedPath)
			}
		}
	}
	return nil
}

// errPlanChanged ends an attempt during which a directory of a path was created, replaced or removed.
var errPlanChanged = errors.New("the path has changed during the wait")

// runAttempt adds the locks that it gets to guards. obstacle is set if that lock was not granted in time.
func (s *scopeRequest) runAttempt(ctx context.Context, guards *guardSet, timeout time.Duration) (obstacle *loftlock.SetMember, err error) {
	plan, err := s.createPlan(ctx)
	isLocked := map[loftlock.SetMember]bool{}
	for missing := plan; err == nil; {
		if obstacle, err = s.lockPlan(ctx, guards, missing, timeout); err != nil {
			return obstacle, err
		}
		for _, member := range slices.Concat(missing[accessPhase:]...) {
			isLocked[member] = true
		}
		if missing, err = s.createPlan(ctx); err == nil && !slices.EqualFunc(plan[:accessPhase], missing[:accessPhase], slices.Equal) {
			return nil, errPlanChanged
		}
		// A file may have been replaced before its entry's guard was granted. A new attempt would let that happen again.
		clear(missing[:accessPhase])
		for phase := accessPhase; phase < phaseCount; phase++ {
			missing[phase] = slices.DeleteFunc(missing[phase], func(member loftlock.SetMember) bool { return isLocked[member] })
		}
		if len(missing[accessPhase]) == 0 {
			break
		}
	}
	return nil, err
}

// lockPlan is runAttempt for one plan.
func (s *scopeRequest) lockPlan(
	ctx context.Context, guards *guardSet, plan guardPlan, timeout time.Duration,
) (obstacle *loftlock.SetMember, err error) {
	requested, err := s.moveIntoJobs(ctx, plan)
	if err != nil {
		return nil, err
	}
	if session.HasNoWait(s.options) {
		timeout = idleReleaseTimeout
	}
	for phase, members := range requested {
		isTry := session.HasNoWait(s.options) && (!s.scope.Enforce || guardPhase(phase) == treePhase || guardPhase(phase) == spellingPhase)
		var notification loftlock.Option
		if guardPhase(phase) != barrierPhase {
			notification = guards.watchGuards()
		}
		// Each batch has its own timeout, so that a large set is not taken for a blocked one.
		for batch := range slices.Chunk(members, guardBatchSize) {
			locks, obstacle, err := s.lockBatch(ctx, batch, isTry, timeout, notification)
			if err == nil && guardPhase(phase) == barrierPhase {
				guards.barrierSequence = max(guards.barrierSequence, locks.Sequence())
				err = locks.Unlock(ctx)
			} else if err == nil {
				guards.addLocks(batch, locks)
			}
			if err != nil {
				return obstacle, err
			}
		}
	}
	return nil, nil //nolint:nilnil // There is no obstacle.
}

const guardBatchSize = 256

func (g *guardSet) addLocks(members []loftlock.SetMember, locks *loftlock.LockSet) {
	g.table.mutex.Lock()
	defer g.table.mutex.Unlock()
	for index, member := range members {
		g.locks = append(g.locks, locks.Lock(index))
		g.table.guards[locks.Lock(index)] = member.Resource
	}
}

func (s *scopeRequest) lockBatch(
	ctx context.Context, members []loftlock.SetMember, isTry bool, timeout time.Duration, notification loftlock.Option,
) (locks *loftlock.LockSet, obstacle *loftlock.SetMember, err error) {
	if isTry {
		locks, err = s.client.LockAll(ctx, members, session.SelectLabels(s.options), notification, loftlock.NoWait())
	} else {
		limited, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		locks, err = s.client.LockAll(limited, members, session.SelectLabels(s.options), notification)
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, loftlock.ErrWouldBlock) {
		obstacle = &members[0]
		if failure, isMember := errors.AsType[*loftlock.SetError](err); isMember {
			obstacle = &members[failure.Index]
		}
	}
	return locks, obstacle, err
}

// moveIntoJobs returns plan without duplicates, and with the lockspace of an enclosing job for each name that this guards.
func (s *scopeRequest) moveIntoJobs(ctx context.Context, plan guardPlan) (moved guardPlan, err error) {
	jobLockspaces := map[string]string{}
	for phase, members := range plan {
		indexes := map[loftlock.Resource]int{}
		for _, member := range members {
			name := member.Resource.Name
			if index, isRepeated := indexes[member.Resource]; isRepeated {
				moved[phase][index].Mode = moved[phase][index].Mode.Join(member.Mode)
				continue
			}
			indexes[member.Resource] = len(moved[phase])
			switch guardPhase(phase) {
			case treePhase, spellingPhase, accessPhase:
				if jobLockspaces[name], err = findJobLockspace(ctx, s.client, member); err != nil {
					return moved, err
				}
			case barrierPhase:
				if inode, isOpenLock := strings.CutPrefix(name, "inode/"); isOpenLock {
					name = resource.AccessPrefix + inode
				}
			default:
				name = ""
			}
			member.Resource.Lockspace = cmp.Or(jobLockspaces[name], member.Resource.Lockspace)
			moved[phase] = append(moved[phase], member)
		}
	}
	return moved, nil
}

// pauseForObstacle returns after timeout, or once nothing conflicts with obstacle.
func (s *scopeRequest) pauseForObstacle(ctx context.Context, obstacle loftlock.SetMember, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for sleepContext(ctx, pausePollInterval) == nil {
		if lock, err := s.client.TryLock(ctx, obstacle.Resource, obstacle.Mode); err == nil {
			_ = lock.UnlockAsync() // It fails only if the lock is lost.
			return
		}
	}
}
