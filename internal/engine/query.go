package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// This file holds the asking side of lock dumps and operators' moves. query_serve.go answers them.

// queryAction is what a query asks of a group's master.
type queryAction = uint8

const (
	actionDump queryAction = iota
	actionMove
	actionPin
	actionUnpin
)

// queryResult ends a query.
type queryResult = uint8

const (
	queryDone queryResult = iota
	queryRetry
	queryNoMaster
	queryDeclined
)

const (
	queryTimeout = 10 * time.Second
	// describeTimeout is how long a dump waits for the holders' nodes.
	describeTimeout = time.Second
)

type query struct {
	message  wire.Message
	deadline time.Duration
	// mustResend is set when the query is to be sent again at the next housekeeping.
	mustResend bool
	done       func(wire.LockDump, error)

	// A dump.
	dump             wire.LockDump
	entries          []dumpEntry
	isDescribing     bool
	undescribedCount int
}

type dumpEntry struct {
	wire.LockEntry
	member        view.MemberID
	lockID        uint32
	requestedMode resource.Mode
	description   description
}

// DumpLocks finds the holders and waiters of a resource. The engine calls done exactly once.
func (e *Engine) DumpLocks(lockspace, name []byte, kind resource.Kind, done func(wire.LockDump, error)) {
	if !kind.IsValid() {
		done(wire.LockDump{}, fmt.Errorf("unknown resource kind %d", kind))
		return
	}
	e.startQuery(lockspace, name, wire.Message{Code: actionDump, Kind: kind}, done)
}

// Remaster moves, pins or unpins the group of a name. A pin with node zero keeps
// the group where it is. The engine calls done exactly once.
func (e *Engine) Remaster(action string, lockspace, name []byte, node uint32, done func(error)) {
	code, isKnown := map[string]queryAction{wire.RemasterMove: actionMove, wire.RemasterPin: actionPin, wire.RemasterUnpin: actionUnpin}[action]
	if !isKnown {
		done(fmt.Errorf("unknown remaster action %q", action))
		return
	}
	message := wire.Message{Code: code}
	if code == actionMove || code == actionPin && node != 0 {
		target := e.view.FindNode(node)
		if target == nil {
			done(fmt.Errorf("node %d is not a member", node))
			return
		}
		message.Count = uint32(target.ID)
	}
	e.startQuery(lockspace, name, message, func(_ wire.LockDump, err error) { done(err) })
}

func (e *Engine) startQuery(lockspace, name []byte, message wire.Message, done func(wire.LockDump, error)) {
	if err := resource.CheckName(len(lockspace), len(name)); err != nil {
		done(wire.LockDump{}, err)
		return
	}
	key, file := e.buildKey(lockspace, name)
	message.Type, message.Member, message.File = wire.MessageQuery, e.config.Self, file
	message.Hash, message.Key = hashKey(key), slices.Clone(key)
	started := &query{message: message, deadline: e.now + queryTimeout, done: done}
	e.queries = append(e.queries, started)
	e.sendQuery(started)
}

func (e *Engine) sendQuery(pending *query) {
	pending.message.Token, pending.message.Epoch = e.allocateToken(), e.view.Epoch
	directory := e.findPeer(e.getDirectory(pending.message.Hash))
	if pending.mustResend, pending.entries = !e.hasSpareRoom(directory), nil; !pending.mustResend {
		e.send(directory.id, &pending.message)
	}
}

func (e *Engine) findQuery(token uint32) *query {
	for _, pending := range e.queries {
		if pending.message.Token == token {
			return pending
		}
	}
	return nil
}

func (e *Engine) checkQueries() {
	for _, pending := range slices.Clone(e.queries) {
		switch {
		case pending.isDescribing && e.now >= pending.deadline:
			e.finishQuery(pending, nil)
		case e.now >= pending.deadline:
			e.finishQuery(pending, fmt.Errorf("the group's master did not answer within %v", queryTimeout))
		case !pending.isDescribing && (pending.mustResend || pending.message.Epoch != e.view.Epoch):
			e.sendQuery(pending)
		}
	}
}

func (e *Engine) handleQueryEntry(_ view.MemberID, message *wire.Message) {
	pending, member := e.findQuery(message.Token), e.view.FindMember(message.Member)
	if pending != nil && member != nil {
		pending.entries = append(pending.entries, dumpEntry{
			LockEntry: wire.LockEntry{Node: member.Node, Host: member.Name, Mode: message.Mode, Ticket: message.Stamp},
			member:    member.ID, lockID: message.LockID, requestedMode: message.RequestedMode,
		})
	}
}

func (e *Engine) handleQueryEnd(sender view.MemberID, message *wire.Message) {
	pending := e.findQuery(message.Token)
	switch {
	case pending == nil:
	case message.Code == queryRetry:
		pending.mustResend = true
		e.nextHousekeepingAt = min(e.nextHousekeepingAt, e.now+maxBackoff)
	case message.Code == queryDeclined:
		e.finishQuery(pending, errors.New("the target node declined the group: it is draining or has no memory for it"))
	case message.Code == queryNoMaster && pending.message.Code == actionPin:
		e.finishQuery(pending, errors.New("the group has no master: name a node to pin it to"))
	case message.Code == queryNoMaster || pending.message.Code != actionDump:
		e.finishQuery(pending, nil)
	default:
		pending.dump = wire.LockDump{MasterNode: e.view.FindMember(sender).Node, Pinned: message.Flags&wire.PeerPinned != 0, OmittedCount: int(message.Count)}
		e.describeEntries(pending)
	}
}

// describeEntries asks each entry's node for what only it knows.
func (e *Engine) describeEntries(pending *query) {
	pending.isDescribing, pending.deadline = true, e.now+describeTimeout
	pending.undescribedCount = len(pending.entries)
	for index, entry := range pending.entries {
		e.send(entry.member, &wire.Message{
			Type: wire.MessageDescribe, Reference: pending.message.Reference, File: pending.message.File, Kind: pending.message.Kind,
			Token: pending.message.Token, LockID: entry.lockID, Count: uint32(index),
		})
	}
	if len(pending.entries) == 0 {
		e.finishQuery(pending, nil)
	}
}

func (e *Engine) handleDescription(_ view.MemberID, message *wire.Message) {
	pending := e.findQuery(message.Token)
	if pending == nil || int(message.Count) >= len(pending.entries) {
		return
	}
	entry := &pending.entries[message.Count]
	entry.description, entry.PID, entry.Command = message.Code, int32(message.LockID), string(message.Payload)
	entry.Sequence, entry.AgeSeconds = message.Stamp, int64(message.Epoch)
	if pending.undescribedCount--; pending.undescribedCount == 0 {
		e.finishQuery(pending, nil)
	}
}

func (e *Engine) finishQuery(finished *query, err error) {
	e.queries = slices.DeleteFunc(e.queries, func(pending *query) bool { return pending == finished })
	dump := finished.dump
	dump.Granted, dump.Waiting = []wire.LockEntry{}, []wire.LockEntry{}
	for _, entry := range finished.entries {
		if entry.description == describedGone {
			continue
		}
		// At the master, a new request that waits holds NL.
		if entry.requestedMode == resource.NoMode || entry.Mode != resource.NL || entry.description == describedGranted {
			holder := entry.LockEntry
			holder.Ticket = 0
			dump.Granted = append(dump.Granted, holder)
		}
		if entry.Ticket != 0 {
			waiter := entry.LockEntry
			waiter.Mode, waiter.Sequence, waiter.AgeSeconds = entry.requestedMode, 0, 0
			dump.Waiting = append(dump.Waiting, waiter)
		}
	}
	slices.SortStableFunc(dump.Granted, func(first, second wire.LockEntry) int { return cmp.Compare(first.Sequence, second.Sequence) })
	slices.SortFunc(dump.Waiting, func(first, second wire.LockEntry) int { return cmp.Compare(first.Ticket, second.Ticket) })
	finished.done(dump, err)
}
