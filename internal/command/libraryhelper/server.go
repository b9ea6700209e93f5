package libraryhelper

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// grant is a lock or a set, of package loftlock or pathlock.
type grant interface {
	Sequence() uint64
	Unlock(ctx context.Context) error
}

type convertibleGrant interface {
	Convert(ctx context.Context, mode loftlock.Mode, options ...loftlock.Option) error
	Mode() loftlock.Mode
}

// heldLock is the counterpart of a loftlock_lock.
type heldLock struct {
	// mutex keeps other calls from overlapping a conversion.
	mutex sync.Mutex
	grant grant
	// options are those of the request, without NoWait.
	options []loftlock.Option
	// isLocal says that the lock is one opaque name, which the node itself has granted at once.
	isLocal bool
}

// server executes the host's requests.
type server struct {
	host *hostLink
	// client is set before ready is closed.
	client *loftlock.Client
	ready  chan struct{}

	mutex    sync.Mutex
	channels map[uint32]*channel
	locks    map[uint64]*heldLock
}

func newServer(host *hostLink) *server {
	return &server{host: host, ready: make(chan struct{}), channels: map[uint32]*channel{}, locks: map[uint64]*heldLock{}}
}

func (s *server) handleMessage(received attachedMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case received.messageType == controlChannel && received.descriptor >= 0:
		s.channels[received.value] = newChannel(received.descriptor, len(s.channels) < maxThreadedChannelCount)
		go s.serveChannel(received.value, s.channels[received.value])
	case received.messageType == controlCancel && s.channels[received.value] != nil:
		s.channels[received.value].cancelRequest(received.number)
	case received.messageType == controlRelease:
		go s.releaseLock(received.number)
	}
}

func (s *server) serveChannel(number uint32, c *channel) {
	<-s.ready
	for next, isRead := c.readRequest(); isRead; next, isRead = c.readRequest() {
		ctx, cancel := c.startRequest(&next)
		reply, held := s.executeRequest(ctx, &next)
		cancel()
		if !c.sendReply(reply, held != nil && held.isLocal) {
			if next.operation == operationLock {
				s.releaseLock(next.lockID)
			}
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.channels, number)
	_ = c.socket.file.Close() // Nothing is left to write.
}

// executeRequest also returns the lock concerned, or nil.
func (s *server) executeRequest(ctx context.Context, r *request) (message, *heldLock) {
	if r.operation == operationLock {
		return s.acquireLock(ctx, r)
	}
	held := s.findLock(r.lockID, r.operation == operationUnlock)
	if held == nil {
		return newReply(errUnknownLock), nil
	}
	held.mutex.Lock()
	defer held.mutex.Unlock()
	switch r.operation {
	case operationUnlock:
		return newReply(held.grant.Unlock(ctx)), held
	case operationConvert:
		return held.convert(ctx, r), held
	}
	switch granted := held.grant.(type) {
	case *pathlock.Lock:
		return newReply(granted.CheckPath(ctx)), held
	case *pathlock.Set:
		return newReply(granted.CheckPaths(ctx)), held
	}
	return newReply(nil), held
}

var errUnknownLock = fmt.Errorf("%w: the lock is not held", loftlock.ErrInvalid)

func (s *server) findLock(id uint64, shouldRemove bool) *heldLock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.locks[id]
	if shouldRemove {
		delete(s.locks, id)
	}
	return held
}

// releaseLock is for a release whose result nobody waits for.
func (s *server) releaseLock(id uint64) {
	s.executeRequest(context.Background(), &request{operation: operationUnlock, lockID: id})
}

func (s *server) acquireLock(ctx context.Context, r *request) (message, *heldLock) {
	members, labels, err := r.decodePayload()
	if err != nil {
		return newReply(err), nil
	}
	held := &heldLock{}
	if r.owner != 0 {
		held.options = append(held.options, loftlock.WithOwner(r.owner))
	}
	if labels != "" {
		held.options = append(held.options, loftlock.WithLabels(labels))
	}
	var reportWaiter func(loftlock.Mode)
	if id := r.lockID; r.hasFlag(flagNotify) {
		reportWaiter = func(mode loftlock.Mode) {
			s.host.sendMessage(message{messageType: controlBlocking, value: encodeMode(mode), number: id})
		}
		held.options = append(held.options, loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) { reportWaiter(mode) }))
	}
	err = retryAfterRefusal(ctx, r, func() (err error) {
		held.grant, err = s.requestGrant(ctx, r, members, held.listOptions(r))
		return err
	})
	if err != nil {
		return newReply(err), nil
	}
	if paths, hasPaths := held.grant.(interface{ OnScopeBlocking(func(loftlock.Mode)) }); hasPaths && reportWaiter != nil {
		paths.OnScopeBlocking(reportWaiter)
	}
	lock, isOpaque := held.grant.(*loftlock.Lock)
	held.isLocal = isOpaque && lock.Path() == 0
	reply := message{messageType: statusOK, value: encodeMode(members[0].Mode), number: held.grant.Sequence()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locks[r.lockID] = held
	return reply, held
}

func (s *server) requestGrant(ctx context.Context, r *request, members []pathlock.Member, options []loftlock.Option) (grant, error) {
	scope := pathlock.Scope{Tree: r.hasFlag(flagTree), Enforce: r.hasFlag(flagEnforce)}
	switch first := members[0]; {
	case r.hasFlag(flagPath) && r.hasFlag(flagSet):
		return pathlock.LockAllScope(ctx, s.client, members, scope, options...)
	case r.hasFlag(flagPath):
		return pathlock.AcquireScope(ctx, s.client, first.File, first.Kind, first.Mode, scope, options...)
	case scope != pathlock.Scope{}:
		return nil, fmt.Errorf("%w: LOFTLOCK_TREE and LOFTLOCK_ENFORCE need a path instead of an opaque name", loftlock.ErrInvalid)
	case !r.hasFlag(flagSet):
		return s.client.Lock(ctx, getOpaqueResource(first), first.Mode, options...)
	}
	opaqueMembers := make([]loftlock.SetMember, len(members))
	for index, member := range members {
		opaqueMembers[index] = loftlock.SetMember{Resource: getOpaqueResource(member), Mode: member.Mode}
	}
	return s.client.LockAll(ctx, opaqueMembers, options...)
}

func getOpaqueResource(member pathlock.Member) loftlock.Resource {
	return loftlock.Resource{Lockspace: member.File.Lockspace, Name: member.File.Path, Kind: member.Kind}
}

func (h *heldLock) listOptions(r *request) []loftlock.Option {
	if r.hasFlag(flagTry) {
		return append([]loftlock.Option{loftlock.NoWait()}, h.options...)
	}
	return h.options
}

func (h *heldLock) convert(ctx context.Context, r *request) message {
	lock, isConvertible := h.grant.(convertibleGrant)
	if !isConvertible {
		return newReply(fmt.Errorf("%w: a set cannot be converted", loftlock.ErrInvalid))
	}
	reply := newReply(retryAfterRefusal(ctx, r, func() error { return lock.Convert(ctx, r.mode, h.listOptions(r)...) }))
	reply.value, reply.number = encodeMode(lock.Mode()), h.grant.Sequence()
	return reply
}

// retryAfterRefusal repeats call after a memory refusal, unless r is a try-lock.
func retryAfterRefusal(ctx context.Context, r *request, call func() error) error {
	for {
		err := call()
		refusal, isRefused := errors.AsType[*loftlock.MemoryLimitError](err)
		if !isRefused || r.hasFlag(flagTry) {
			return err
		}
		select {
		case <-time.After(refusal.RetryAfter):
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return ctx.Err()
			}
			return err
		}
	}
}
