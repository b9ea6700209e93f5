package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// DumpLocks finds the holders and waiters of a resource. The service calls finish exactly once.
func (s *Service) DumpLocks(lockspace, name []byte, kind resource.Kind, finish func(wire.LockDump, error)) {
	if !kind.IsValid() {
		finish(wire.LockDump{}, fmt.Errorf("unknown resource kind %d", kind))
		return
	}
	s.startQuery(lockspace, name, peer.Query{Action: peer.ActionDump, Kind: kind}, finish)
}

// DumpRanges finds the range locks, held or waiting, with which a session's request for queried in mode would
// conflict. It changes nothing. The service calls finish exactly once.
func (s *Service) DumpRanges(
	lockspace, name []byte, kind resource.Kind, queried resource.Range, mode resource.Mode,
	finish func(wire.LockDump, error),
) {
	if !kind.IsValid() || !mode.IsValid() || queried.Start > queried.Last {
		finish(wire.LockDump{}, fmt.Errorf("invalid kind %d, mode %d or range %d-%d",
			kind, mode, queried.Start, queried.Last))
		return
	}
	s.startQuery(lockspace, name, peer.Query{Action: peer.ActionDump, Kind: kind, Range: &queried, Mode: mode}, finish)
}

var remasterActions = map[string]peer.Action{
	wire.RemasterMove:  peer.ActionMove,
	wire.RemasterPin:   peer.ActionPin,
	wire.RemasterUnpin: peer.ActionUnpin,
}

// Remaster moves, pins or unpins the group of a name. A pin with nodeNumber zero keeps
// the group where it is. The service calls finish exactly once.
func (s *Service) Remaster(actionName string, lockspace, name []byte, nodeNumber uint32, finish func(error)) {
	action, isKnown := remasterActions[actionName]
	if !isKnown {
		finish(fmt.Errorf("unknown remaster action %q", actionName))
		return
	}
	message := peer.Query{Action: action}
	if action == peer.ActionMove || action == peer.ActionPin && nodeNumber != 0 {
		target := s.View.FindNode(nodeNumber)
		switch {
		case target == nil && !s.IsWorker:
			finish(fmt.Errorf("node %d is not a member", nodeNumber))
			return
		case target == nil || target.IsWorker():
			finish(fmt.Errorf("node %d is not a server: only servers master groups", nodeNumber))
			return
		}
		message.Target = target.ID
	}
	s.startQuery(lockspace, name, message, func(_ wire.LockDump, err error) { finish(err) })
}

func (s *Service) startQuery(lockspace, name []byte, message peer.Query, finish func(wire.LockDump, error)) {
	if err := resource.CheckName(len(lockspace), len(name)); err != nil {
		finish(wire.LockDump{}, err)
		return
	}
	message.Key, message.File = resource.AppendGroupKey(nil, lockspace, slices.Clone(name), s.View.GroupDigits)
	if message.Range != nil {
		message.File.Index |= resource.RangeIndexBit
	}
	started := &query{message: message, rootKeyLength: len(message.Key), deadline: s.Now + queryTimeout, finish: finish}
	s.queries = append(s.queries, started)
	s.sendQuery(started)
}

func (s *Service) sendQuery(pending *query) {
	message := &pending.message
	message.QueryID = peer.QueryID{Origin: s.Self, Token: s.AllocateToken()}
	message.Hash = resource.HashKey(message.Key)
	message.SkipsDelegates = pending.deadline-s.Now < queryTimeout-describeTimeout
	pending.epoch, pending.resendAt = s.View.Epoch, 0
	s.clearDump(&pending.dump)
	if directory := s.GetDirectory(message.Hash); s.Network.HasCredit(directory, network.Urgent) {
		network.Send(s.Network, directory, *message)
	} else {
		pending.resendAt = s.Now + retryDelay
	}
}

func (s *Service) findQuery(token uint32) *query {
	for _, pending := range s.queries {
		if pending.message.Token == token {
			return pending
		}
	}
	return nil
}

func (s *Service) handleQueryEnd(sender view.MemberID, message peer.QueryEnd) {
	pending := s.findQuery(message.Token)
	if pending != nil && message.AbsentNode != 0 && (pending.absentNode != s.findNodeNumber(s.Self) || message.Result == peer.QueryDemoted) {
		pending.absentNode = message.AbsentNode
	}
	switch {
	case pending == nil:
	case pending.message.Action == peer.ActionDump && pending.epoch != s.View.Epoch:
		// Continue repeats the dump. It lacks the locks of a predecessor that has left since.
	case message.Result == peer.QueryDemoted && pending.message.Action == peer.ActionDump && pending.message.Range == nil && message.AbsentNode != 0:
		pending.dump.MasterNode = message.AbsentNode
		s.finishQuery(pending, nil)
	case message.Result == peer.QueryRetry, message.Result == peer.QueryDemoted, pending.dump.isOutdated:
		pending.resendAt = s.Now + retryDelay<<min(pending.retryCount/retriesPerDoubling, maxDoublingCount)
		pending.retryCount++
	case message.Result == peer.QueryRedirected:
		pending.message.Key = resource.AppendChild(pending.message.Key, pending.message.File.Leaf)
		s.sendQuery(pending)
	case message.Result == peer.QueryUnmastered:
		s.finishQuery(pending, errors.New("the group has locks, but no node has the memory to master it"))
	case message.Result == peer.QueryDeclined:
		s.finishQuery(pending, errors.New("the target node declined the group: it is draining, restarting or has no memory for it"))
	case message.Result == peer.QueryNoMaster && pending.message.Action == peer.ActionPin:
		s.finishQuery(pending, errors.New("the group has no master: name a node to pin it to"))
	case message.Result == peer.QueryNoMaster || pending.message.Action != peer.ActionDump:
		s.finishQuery(pending, nil)
	default:
		pending.dump.MasterNode, pending.dump.Pinned = s.View.FindMember(sender).Node, message.IsPinned
		pending.dump.master = sender
		pending.dump.OmittedCount += int(message.OmittedCount)
		s.describeEntries(pending)
	}
}

func (s *Service) finishQuery(finished *query, err error) {
	s.queries = slices.DeleteFunc(s.queries, func(pending *query) bool { return pending == finished })
	result := finished.dump.buildResult()
	if result.DemotedNode = finished.absentNode; result.DemotedNode != 0 {
		result.OmittedCount++
	}
	s.clearDump(&finished.dump)
	finished.finish(result, err)
}
