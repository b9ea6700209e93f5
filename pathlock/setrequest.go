package pathlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// A lookup on a network file system mostly waits, so up to maxWorkerCount run at once, whatever the number of processors.
	maxWorkerCount    = 16
	minFilesPerWorker = 32
)

// forEachConcurrently calls visit for each index below count, and returns the error of the lowest one that has failed.
// A worker visits consecutive indexes with one cache, and stops at its first error.
func forEachConcurrently(count int, visit func(cache *directoryCache, index int) error) error {
	errs := make([]error, min(max(count/minFilesPerWorker, 1), maxWorkerCount))
	listings, recordLocks := newListingCache(count), new(recordLockIndex)
	runWorker := func(worker int) {
		cache := newDirectoryCache(listings)
		cache.recordLocks = recordLocks
		for index := count * worker / len(errs); index < count*(worker+1)/len(errs) && errs[worker] == nil; index++ {
			errs[worker] = visit(cache, index)
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < len(errs); worker++ {
		workers.Go(func() { runWorker(worker) })
	}
	runWorker(0)
	workers.Wait()
	return cmp.Or(errs...)
}

// setRequest is the state of LockAll until the grant.
type setRequest struct {
	client     *loftlock.Client
	members    []Member
	options    []loftlock.Option
	bootID     string
	names      session.Set
	intentions *intentionSet
	// isTree says that the guards of the members follow.
	isTree bool
	// These are indexed like members. searched is the file at the last search for hard links.
	files    []*Lock
	links    []lockedLinks
	searched []inode
	// owners has the index of the member of each name that was last requested.
	owners []int
}

func newSetRequest(ctx context.Context, client *loftlock.Client, members []Member, options []loftlock.Option) (*setRequest, error) {
	s := &setRequest{
		client: client, members: slices.Clone(members), options: options, files: make([]*Lock, len(members)),
		links: make([]lockedLinks, len(members)), searched: make([]inode, len(members)),
	}
	s.names = session.Set{Client: (*session.Client)(client), Options: options, RequestMember: s.requestName}
	for index, member := range members {
		if !member.Mode.IsValid() {
			return nil, s.newError(index, session.NewModeError(session.Mode(member.Mode)))
		}
		s.files[index] = &Lock{client: client, isWriter: member.Mode.Covers(loftlock.CW)}
	}
	var err error
	if s.bootID, err = getBootID(ctx, client); err != nil {
		return nil, fmt.Errorf("%w %q: boot ID: %w", ErrUnresolved, members[0].File.Path, err)
	}
	return s, nil
}

func (s *setRequest) newError(index int, err error) error {
	return &loftlock.SetError{Index: index, Name: s.members[index].File.Path, Err: err}
}

// acquireNames resolves a file again after each grant of one of its names, until no name changes; see Lock.acquireNames.
func (s *setRequest) acquireNames(ctx context.Context) error {
	pending := make([]int, len(s.members))
	for index := range pending {
		pending[index] = index
	}
	for len(pending) > 0 {
		hasChanged, err := s.resolveFiles(ctx, pending)
		if err != nil || !hasChanged {
			return err
		}
		if err := s.lockIntentions(ctx); err != nil {
			return err
		}
		if pending, err = s.lockNames(ctx); err != nil {
			return err
		}
	}
	return nil
}

// resolveFiles updates the resolutions of the members at indexes, and reports whether one has other names.
func (s *setRequest) resolveFiles(ctx context.Context, indexes []int) (hasChanged bool, err error) {
	resolutions := make([]*Resolution, len(indexes))
	for position, index := range indexes {
		resolutions[position] = s.files[index].resolution
	}
	err = callStorage(ctx, func() error { // It may outlast ctx.
		return forEachConcurrently(len(indexes), func(cache *directoryCache, position int) (err error) {
			if resolutions[position], err = s.resolveFile(ctx, cache, indexes[position], resolutions[position]); err != nil {
				return s.newError(indexes[position], err)
			}
			return nil
		})
	})
	if err == nil {
		err = s.searchLinks(ctx, indexes, resolutions)
	}
	if err != nil {
		return false, err
	}
	for position, index := range indexes {
		file, next := s.files[index], resolutions[position].withLinks(s.links[index])
		if last := file.resolution; last == nil || !slices.Equal(last.Names, next.Names) || !slices.Equal(last.symlinks, next.symlinks) ||
			!slices.Equal(last.sharedInodes, next.sharedInodes) {
			hasChanged = true
			if file.jobLockspaces, err = next.findJobLockspaces(ctx, s.client, s.members[index].Kind, s.members[index].Mode); err != nil {
				return false, s.newError(index, err)
			}
		}
		file.resolution = next
	}
	return hasChanged, nil
}

// resolveFile first revalidates the caches of granted, unless that is nil.
func (s *setRequest) resolveFile(ctx context.Context, cache *directoryCache, index int, granted *Resolution) (*Resolution, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if granted != nil && granted.volume.isCached {
		if err := errors.Join(cache.revalidateDirectory(granted.directory), granted.revalidateFile(cache.recordLocks)); err != nil {
			return nil, err
		}
	}
	file := s.members[index].File
	typedName := file.Resource(loftlock.Write).Name
	if err := resource.CheckName(len(file.Lockspace), len(typedName)); err != nil {
		return nil, fmt.Errorf("%w: %w", loftlock.ErrInvalid, err)
	}
	resolution, err := resolveNames(file, typedName, s.bootID, nil, cache)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnresolved, err)
	}
	return resolution, nil
}

// linkGroup is the files with several hard links that one search covers.
type linkGroup struct {
	mountID   int
	device    uint64
	lockspace string
	kind      loftlock.Kind
	mode      loftlock.Mode
}

// searchLinks adds the locked hard links of each group to the member that has changed last.
func (s *setRequest) searchLinks(ctx context.Context, indexes []int, resolutions []*Resolution) error {
	groups := map[linkGroup][]int{}
	for position, index := range indexes {
		if r, member := resolutions[position], s.members[index]; r.hasOtherLinks() && r.file != s.searched[index] {
			key := linkGroup{r.volume.mount.ID, r.file.device, r.volume.lockspace, member.Kind, member.Mode}
			groups[key], s.searched[index] = append(groups[key], position), r.file
		}
	}
	for key, positions := range groups {
		newest := slices.MaxFunc(positions, func(first, second int) int {
			return resolutions[first].file.changeTime.Compare(resolutions[second].file.changeTime)
		})
		combined, index := *resolutions[newest], indexes[newest]
		combined.otherInodes = make(map[uint64]bool, len(positions))
		for _, position := range positions {
			combined.otherInodes[resolutions[position].file.number] = true
		}
		links, err := combined.waitForLockedLinks(ctx, s.client, key.kind, key.mode, !session.HasNoWait(s.options))
		if err != nil {
			return s.newError(index, err)
		}
		maps.Insert(links, maps.All(s.links[index]))
		s.links[index] = links
	}
	return nil
}

// lockIntentions makes the set hold the intentions of the present names. If it lacks one, it first releases the names.
func (s *setRequest) lockIntentions(ctx context.Context) (err error) {
	var needed []loftlock.SetMember
	owners := map[loftlock.SetMember]int{}
	// The guard of an exclusive member stands for the intentions of the members below it, and would wait for them.
	guardedNames := map[loftlock.Resource]bool{}
	for index, file := range s.files {
		if s.isTree && s.members[index].Mode == loftlock.EX {
			for _, name := range file.resolution.listTreeNames().own {
				guardedNames[name.Resource(guardKind)] = true
			}
		}
	}
	for index, file := range s.files {
		if index > 0 && s.members[index-1].Mode == s.members[index].Mode && file.resolution.sharesIntentions(s.files[index-1].resolution) {
			continue
		}
		for _, intention := range file.resolution.listIntentions(s.members[index].Mode) {
			if _, isKnown := owners[intention]; !isKnown && !guardedNames[intention.Resource] {
				needed, owners[intention] = append(needed, intention), index
			}
		}
	}
	if s.intentions != nil && s.intentions.hasAll(needed) {
		return nil
	}
	s.names.Abandon(ctx)
	s.intentions.abandon()
	s.intentions = newIntentionSet(s.client)
	if err := s.intentions.acquire(ctx, needed, !session.HasNoWait(s.options)); err != nil {
		return s.newError(owners[s.intentions.getFailedMember()], err)
	}
	return nil
}

// lockNames makes the set hold the present names, and returns the indexes of the members that have got a new lock.
func (s *setRequest) lockNames(ctx context.Context) (grantedIndexes []int, err error) {
	requested := make([]session.SetMember, 0, len(s.files)*len(s.files[0].resolution.Names))
	s.owners = make([]int, 0, cap(requested))
	for index, file := range s.files {
		for nameIndex, name := range file.resolution.Names {
			member := &s.members[index]
			requested, s.owners = append(requested, session.SetMember{
				Lockspace: cmp.Or(file.jobLockspaces[name.Name], name.Lockspace), Name: name.Name, Kind: session.Kind(member.Kind),
				Mode:           session.Mode(name.SelectMode(member.Mode)),
				MayBeMountName: nameIndex > 0,
			}), append(s.owners, index)
		}
	}
	granted, err := s.names.Acquire(ctx, requested)
	if failure, isMember := errors.AsType[*loftlock.SetError](err); isMember {
		return nil, s.newError(s.owners[failure.Index], failure.Err)
	} else if err != nil {
		return nil, err
	}
	locks := make([]*loftlock.Lock, len(granted))
	for position, lock := range granted {
		locks[position] = (*loftlock.Lock)(lock)
	}
	for index, file := range s.files {
		previous, nameCount := file.locks, len(file.resolution.Names)
		file.locks, locks = locks[:nameCount:nameCount], locks[nameCount:]
		if slices.ContainsFunc(file.locks, func(lock *loftlock.Lock) bool { return !slices.Contains(previous, lock) }) {
			grantedIndexes = append(grantedIndexes, index)
		}
	}
	return grantedIndexes, nil
}

// requestName implements session.Set.RequestMember.
func (s *setRequest) requestName(ctx context.Context, position int, name session.SetMember) (*session.Lock, error) {
	index := s.owners[position]
	request := s.files[index].requestName
	if isKnown, isLink := s.links[index][name.Name]; isLink && !isKnown {
		request = s.files[index].requestPossibleLink
	}
	target := loftlock.Resource{Lockspace: name.Lockspace, Name: name.Name, Kind: loftlock.Kind(name.Kind)}
	mode := loftlock.Mode(name.Mode)
	if isShared, err := linksearch.IsSharedWithEnclosingRun(ctx, s.client, s.files[index].listNamesFrom(target), mode); err != nil {
		return nil, err
	} else if isShared {
		granted, err := request(ctx, target, mode, append(slices.Clip(s.options), loftlock.NoWait(), loftlock.IgnoreWaiters()))
		if !errors.Is(err, loftlock.ErrWouldBlock) {
			return (*session.Lock)(granted), err
		}
	}
	granted, err := request(ctx, target, mode, s.options)
	return (*session.Lock)(granted), err
}
