package libraryhelper

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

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
	// mutex keeps other calls from overlapping a conversion. grant is nil after the release.
	mutex sync.Mutex
	grant grant
	// options are those of the request, without NoWait.
	options []loftlock.Option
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
		s.channels[received.value] = newChannel(received.descriptor)
		go s.serveChannel(received.value, s.channels[received.value])
	case received.messageType == controlCancel && s.channels[received.value] != nil:
		s.channels[received.value].cancelRequest(received.number)
	case received.messageType == controlRelease:
		go func() { _ = s.releaseLock(received.number) }() // Nobody waits for the result.
	}
}

func (s *server) serveChannel(number uint32, c *channel) {
	<-s.ready
	for next, isRead := c.readRequest(); isRead; next, isRead = c.readRequest() {
		ctx, cancel := c.startRequest(&next)
		reply := s.executeRequest(ctx, &next)
		cancel()
		if !c.sendReply(reply) {
			if next.operation == operationLock {
				_ = s.releaseLock(next.lockID) // Nobody waits for the result.
			}
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.channels, number)
	_ = unix.Close(int(c.socket)) // Nothing is left to write.
}

func (s *server) executeRequest(ctx context.Context, r *request) message {
	switch r.operation {
	case operationLock:
		return s.acquireLock(ctx, r)
	case operationUnlock:
		return newReply(s.releaseLock(r.lockID))
	}
	s.mutex.Lock()
	held := s.locks[r.lockID]
	s.mutex.Unlock()
	if held == nil {
		return newReply(errUnknownLock)
	}
	held.mutex.Lock()
	defer held.mutex.Unlock()
	if r.operation == operationConvert {
		return held.convert(ctx, r)
	}
	switch granted := held.grant.(type) {
	case *pathlock.Lock:
		return newReply(granted.CheckPath(ctx))
	case *pathlock.Set:
		return newReply(granted.CheckPaths(ctx))
	}
	return newReply(errUnknownLock)
}

var errUnknownLock = fmt.Errorf("%w: the lock is not held", loftlock.ErrInvalid)

func (s *server) releaseLock(id uint64) error {
	s.mutex.Lock()
	held := s.locks[id]
	delete(s.locks, id)
	s.mutex.Unlock()
	if held == nil {
		return errUnknownLock
	}
	held.mutex.Lock()
	defer held.mutex.Unlock()
	granted := held.grant
	held.grant = nil
	return granted.Unlock(context.Background())
}

func (s *server) acquireLock(ctx context.Context, r *request) message {
	members, labels, err := r.decodePayload()
	if err != nil {
		return newReply(err)
	}
	held := &heldLock{}
	if r.owner != 0 {
		held.options = append(held.options, loftlock.WithOwner(r.owner))
	}
	if labels != "" {
		held.options = append(held.options, loftlock.WithLabels(labels))
	}
	if id := r.lockID; r.hasFlag(flagNotify) {
		held.options = append(held.options, loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) {
			s.host.sendMessage(message{messageType: controlBlocking, value: encodeMode(mode), number: id})
		}))
	}
	err = retryAfterRefusal(ctx, r, func() (err error) {
		held.grant, err = s.requestGrant(ctx, r, members, held.listOptions(r))
		return err
	})
	if err != nil {
		return newReply(err)
	}
	reply := message{messageType: statusOK, value: encodeMode(members[0].Mode), number: held.grant.Sequence()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locks[r.lockID] = held
	return reply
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
