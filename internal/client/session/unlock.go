package session

import (
	"cmp"
	"context"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// Unlock releases the lock and returns once a TryLock on any node would see the release.
func (l *Lock) Unlock(ctx context.Context) error {
	if l == nil {
		return ErrReleased
	}
	if l.isComposite() {
		return l.extension.members.Unlock(ctx)
	}
	target := newWaiter()
	pending, err := l.sendUnlock(target)
	if err != nil {
		return err
	}
	return l.client.waitForResult(ctx, pending, target).Err
}

// UnlockAsync releases the lock without waiting.
func (l *Lock) UnlockAsync() error { return l.UnlockWithCallback(nil) }

// UnlockWithCallback releases the lock without waiting.
func (l *Lock) UnlockWithCallback(callback func(Result)) error {
	if l.isComposite() {
		return l.unlockMembers(callback)
	}
	_, err := l.sendUnlock(completion{callback: callback})
	return err
}

// unlockMembers releases the members of a composite lock, and calls a non-nil
// callback after the last confirmation.
func (l *Lock) unlockMembers(callback func(Result)) error {
	if callback == nil {
		return l.extension.members.UnlockAsync()
	}
	combined, pendingCount := Result{Lock: l, Tag: l.tag}, 0
	collectResult := func(result Result) {
		combined.Err = cmp.Or(combined.Err, result.Err)
		pendingCount--
		if pendingCount == 0 {
			callback(combined)
		}
	}
	_, err := l.extension.members.sendUnlocks(func(Kind) completion {
		pendingCount++
		return completion{callback: collectResult}
	})
	return err
}

func (l *Lock) sendUnlock(target completion) (Request, error) {
	c := l.client
	c.mutex.Lock()
	if err := l.checkHeld(); err != nil {
		c.mutex.Unlock()
		return Request{}, err
	}
	pending := l.appendUnlock(target)
	c.submitAndUnlock(target)
	return pending, nil
}

// appendUnlock marks the lock released and encodes the request, whose
// confirmation goes to target. The caller holds the mutex.
func (l *Lock) appendUnlock(target completion) Request {
	c := l.client
	if l.hasState(stateRecorded) && c.paused == nil {
		c.records.removeLock(l)
		l.updateState(stateRecorded, stateReleased)
	} else { // During a pause the lock is still replayed, so that this request can store its value block.
		l.updateState(0, stateReleased)
	}
	handle := l.getHandle()
	if l.hasState(stateNotifiable) {
		delete(c.notifiable, handle)
	}
	message := wire.Request{Type: wire.RequestUnlock, Handle: handle}
	l.attachValue(&message)
	// The daemon does not confirm a down-conversion after the release, so the
	// confirmation of the release takes its role.
	if downgrades := c.downgrades[handle]; downgrades != nil {
		delete(c.downgrades, handle)
		c.releases[handle] = downgrades
		message.Flags |= wire.FlagAcknowledge
	}
	pending := l.requestConfirmation(&message, c.releases, target)
	c.output.append(&message)
	return pending
}

// requestConfirmation asks the daemon to confirm message, and adds target to the
// lock's list in confirmations. It does nothing if target is not set.
func (l *Lock) requestConfirmation(
	message *wire.Request, confirmations map[uint32]*request, target completion,
) Request {
	if !target.isSet() {
		return Request{}
	}
	message.Flags |= wire.FlagAcknowledge
	entry := l.client.requests.allocateEntry(message.Type, target)
	entry.lock, entry.mode, entry.options.tag = l, DecodeMode(message.Mode), l.tag
	appendConfirmation(confirmations, message.Handle, entry)
	return Request{client: l.client, id: entry.id, generation: entry.generation}
}

// appendConfirmation adds entry to the end of the list of handle in confirmations.
func appendConfirmation(confirmations map[uint32]*request, handle uint32, entry *request) {
	if last := confirmations[handle]; last == nil {
		confirmations[handle] = entry
	} else {
		for last.next != nil {
			last = last.next
		}
		last.next = entry
	}
}

// FileLocks holds a file's locks by kind, all of one Client.
type FileLocks [KindCount]*Lock

// getFirst returns the lock that was taken first, or nil if f is empty.
func (f FileLocks) getFirst() *Lock { return cmp.Or(f[Meta], f[Write], f[Open]) }

// Unlock releases the locks in one write, like [Lock.Unlock].
func (f FileLocks) Unlock(ctx context.Context) error {
	var targets [resource.KindCount]completion
	requests, err := f.sendUnlocks(func(kind Kind) completion {
		targets[kind] = newWaiter()
		return targets[kind]
	})
	for kind, pending := range requests {
		if pending.client != nil {
			err = cmp.Or(err, pending.client.waitForResult(ctx, pending, targets[kind]).Err)
		}
	}
	return err
}

// UnlockAsync is Unlock without the wait.
func (f FileLocks) UnlockAsync() error {
	_, err := f.sendUnlocks(func(Kind) completion { return completion{} })
	return err
}

// sendUnlocks releases the held locks. It calls newTarget for each, before any is confirmed.
func (f FileLocks) sendUnlocks(newTarget func(Kind) completion) (requests [resource.KindCount]Request, err error) {
	first := f.getFirst()
	if first == nil {
		return requests, ErrReleased
	}
	c := first.client
	for _, lock := range f {
		if lock != nil && lock.client != c {
			panic("loftlock: FileLocks holds locks of different clients")
		}
	}
	var target completion
	err = ErrReleased
	c.mutex.Lock()
	for kind, lock := range f {
		if lock == nil || lock.hasState(stateReleased) {
			continue
		}
		if err = lock.checkHeld(); err == nil {
			target = newTarget(Kind(kind))
			requests[kind] = lock.appendUnlock(target)
		}
	}
	c.submitAndUnlock(target)
	return requests, err
}
