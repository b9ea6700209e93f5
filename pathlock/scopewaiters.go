package pathlock

import "github.com/lofthouse-pictures/loftlock"

// The option OnBlocking covers only the names of a path. A callback for the guards and intentions gets no lock, since
// it must not release one that other path locks share.

// OnScopeBlocking makes l call callback, on another goroutine, when it blocks a waiter because of a [Scope]: that of the
// waiter, or its own. The mode is PR for a reader and EX for a writer. The call may be repeated. Only a lock's holder may call it, once.
func (l *Lock) OnScopeBlocking(callback func(loftlock.Mode)) {
	watchScope(l.intentions, l.guards, callback)
}

// OnScopeBlocking is like [Lock.OnScopeBlocking].
func (s *Set) OnScopeBlocking(callback func(loftlock.Mode)) {
	watchScope(s.intentions, s.guards, callback)
}

// watchScope also reports the waiters that have arrived since the grant. guards may be nil.
func watchScope(intentions *intentionSet, guards *guardSet, callback func(loftlock.Mode)) {
	t := intentions.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watchers[intentions] = callback
	for _, held := range intentions.held {
		if held != nil {
			reportScopeWaiter(callback, held.waiterMode)
		}
	}
	if guards != nil {
		guards.callback = callback
		reportScopeWaiter(callback, guards.waiterMode)
	}
}

// reportScopeWaiter takes the mode of a waiter for a guard or an intention, or NoMode.
func reportScopeWaiter(callback func(loftlock.Mode), mode loftlock.Mode) {
	switch {
	case callback == nil || mode == loftlock.NoMode:
	case mode == loftlock.CR || mode == loftlock.CW:
		go callback(loftlock.PR)
	default:
		go callback(loftlock.EX)
	}
}

// watchIntention returns the option that handles the waiters for member.
func (t *intentionTable) watchIntention(member loftlock.SetMember) loftlock.Option {
	return loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if held := t.shared[member]; held != nil {
			held.waiterMode = mode
			delete(t.shared, member)
		}
		for set, callback := range t.watchers {
			if set.held[member] != nil {
				reportScopeWaiter(callback, mode)
			}
		}
	})
}

// watchGuards returns the option that handles the waiters for g.
func (g *guardSet) watchGuards() loftlock.Option {
	return loftlock.OnBlocking(func(_ *loftlock.Lock, mode loftlock.Mode) {
		g.table.mutex.Lock()
		defer g.table.mutex.Unlock()
		g.waiterMode = mode
		reportScopeWaiter(g.callback, mode)
	})
}
