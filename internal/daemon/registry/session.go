package registry

import (
	"errors"
	"math/rand/v2"
	"slices"
)

// Session is a client connection that may hold locks, and the incarnation that served it.
type Session struct {
	Process     Process
	Socket      Socket
	Incarnation uint64
	// Token is zero if the session cannot be resumed.
	Token uint64
	// IsMount says that other processes and the kernel use the locks, also after the exit of Process.
	IsMount bool
}

// IsRunning reports whether the session's process may still run, or another one has its connection.
func (s Session) IsRunning() bool { return s.Process.IsRunning() || s.Socket.IsOpen() }

// mountFlag is Session.IsMount in the stored half of a token.
const mountFlag = 1 << 31

// revokedToken is the stored half of the token of a session that was told that its locks are lost.
const revokedToken = mountFlag - 1

// NewToken returns the token for a session of this incarnation. It is safe for concurrent use.
func (r *Registry) NewToken() uint64 {
	return expandToken(1+rand.Uint32N(revokedToken-1), r.incarnation)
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
// registry was opened, and those of mounts. It is safe for concurrent use.
func (r *Registry) ListInheritedSessions() []Session {
	return slices.DeleteFunc(slices.Clone(r.inherited), func(session Session) bool {
		return session.Incarnation == r.replacedIncarnation.Load() && session.Incarnation != 0
	})
}

// ListReplaceableIncarnations returns the earlier incarnations of this boot and PID namespace. They have exited,
// and ListInheritedSessions has each of their sessions that may hold a lock. It leaves out one with a revoked session
// whose process runs, for which a successor would wait in vain. It is safe for concurrent use.
func (r *Registry) ListReplaceableIncarnations() []uint64 {
	needsFence := func(session Session) bool {
		return session.isExitedMount() && (r.CanEvictMount == nil || !r.CanEvictMount(session.Process))
	}
	if slices.ContainsFunc(r.ListInheritedSessions(), needsFence) {
		return nil
	}
	replaceable := subtractSlice(r.predecessors, r.beforeReboot)
	for _, session := range r.inherited {
		if uint32(session.Token) == revokedToken && session.IsRunning() {
			replaceable = subtractSlice(replaceable, []uint64{session.Incarnation})
		}
	}
	return replaceable
}

// Revoke records that session, which is in slot, will not be resumed. It must not run concurrently with Add or Remove.
func (r *Registry) Revoke(slot int, session Session) error {
	session.Incarnation, session.Token = r.incarnation, revokedToken
	return r.writeSlot(slot, session)
}

func (s Session) isExitedMount() bool { return s.IsMount && !s.Process.IsRunning() }

// HasExitedMount reports whether a mount of an earlier incarnation has exited while it may have held locks.
// It is safe for concurrent use.
func (r *Registry) HasExitedMount() bool {
	return slices.ContainsFunc(r.ListInheritedSessions(), Session.isExitedMount)
}

// RemoveExitedMounts drops the records of those mounts from the files, once their locks are released.
// It is not called concurrently with Add or Remove.
func (r *Registry) RemoveExitedMounts() error { return r.clearInherited(Session.isExitedMount) }

// RemoveInherited drops the records of incarnation, whose locks are all adopted or released.
// It is called at most once, and not concurrently with Add or Remove.
func (r *Registry) RemoveInherited(incarnation uint64) error {
	r.replacedIncarnation.Store(incarnation)
	if r.mirror != nil {
		r.mirror.replacedIncarnation.Store(incarnation)
	}
	return r.clearInherited(func(session Session) bool { return session.Incarnation == incarnation })
}

func (r *Registry) clearInherited(isSelected func(Session) bool) (err error) {
	for slot, session := range r.inherited {
		if isSelected(session) {
			err = errors.Join(err, r.writeRecord(slot, Session{}))
		}
	}
	if r.mirror != nil {
		err = errors.Join(err, r.mirror.clearInherited(isSelected))
	}
	return err
}
