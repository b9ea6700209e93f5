package registry

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
)

// Session is a client connection that may hold locks, and the incarnation that served it.
type Session struct {
	Process     Process
	Incarnation uint64
	// Token is zero if the session cannot be resumed.
	Token uint64
}

// NewToken returns the token for a session of this incarnation. It is safe for concurrent use.
func (r *Registry) NewToken() uint64 {
	return expandToken(1+rand.Uint32N(math.MaxUint32), r.incarnation)
}

// expandToken returns the token whose lower half a record stores. That half takes bytes which
// earlier releases leave zero, so each release reads the files of the others.
func expandToken(stored uint32, incarnation uint64) uint64 {
	if stored == 0 {
		return 0
	}
	return incarnation<<32 | uint64(stored)
}

// ListInheritedSessions returns the sessions of earlier incarnations whose process ran when the
// registry was opened. It is safe for concurrent use.
func (r *Registry) ListInheritedSessions() []Session {
	return slices.DeleteFunc(slices.Clone(r.inherited), func(session Session) bool {
		return session.Incarnation == r.replacedIncarnation.Load() && session.Incarnation != 0
	})
}

// ListReplaceableIncarnations returns the earlier incarnations of this boot and PID namespace. They have exited,
// and ListInheritedSessions has each of their sessions that may hold a lock. It is safe for concurrent use.
func (r *Registry) ListReplaceableIncarnations() []uint64 {
	if r.hasRebooted {
		return nil
	}
	return r.predecessors
}

// RemoveInherited drops the records of incarnation, whose locks are all adopted or released.
// It is called at most once, and not concurrently with Add or Remove.
func (r *Registry) RemoveInherited(incarnation uint64) (err error) {
	r.replacedIncarnation.Store(incarnation)
	for slot, session := range r.inherited {
		if session.Incarnation == incarnation {
			err = errors.Join(err, r.writeRecord(slot, Session{}))
		}
	}
	if r.mirror != nil {
		err = errors.Join(err, r.mirror.RemoveInherited(incarnation))
	}
	return err
}
