// Package query carries an operator's lock dumps, moves and pins to the master of a name.
// origin.go is the asking side, and serve.go that of the directory, the master and the holders.
package query

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/directory"
	"github.com/lofthouse-pictures/loftlock/internal/engine/master"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/engine/requester"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

const (
	queryTimeout = 10 * time.Second
	// retryDelay is the time after which a query is repeated that met a migration or a recovery. It doubles
	// maxDoublingCount times, or thousands of moves to one node would keep each other from finishing.
	retryDelay         = 32 * time.Millisecond
	maxDoublingCount   = 4
	retriesPerDoubling = 3
	// describeTimeout is how long a dump waits for the holders' nodes.
	describeTimeout = time.Second
	// silentDescribeTimeout is how long it then waits for those that are demoted, or that it has awaited in vain within silenceRetention.
	silentDescribeTimeout, silenceRetention = 20 * time.Millisecond, 10 * time.Second
)

type query struct {
	message peer.Query
	// rootKeyLength is the length of the key before any fragment redirected the query.
	rootKeyLength int
	epoch         uint32
	retryCount    int
	// absentNode is zero, or the number of a node whose locks a redirecting fragment has lacked.
	absentNode uint32
	// resendAt is zero while the query waits for an answer.
	deadline, resendAt time.Duration
	finish             func(wire.LockDump, error)
	dump               dump
}

// Service asks and answers the queries of one node.
type Service struct {
	*node.Node
	requester *requester.Requester
	master    *master.Master
	directory *directory.Directory

	queries []*query
	// silentUntil has the members that have described no lock since a dump's timeout.
	silentUntil map[view.MemberID]time.Duration
	// descriptions and counts hold the parts of dumps that wait for credit or for a later step.
	descriptions network.WaitQueue[entryReference]
	counts       network.WaitQueue[*count]
	relayed      network.WaitQueue[relayedDescribe]
}

// New returns the query service of the roles of host, and registers its message handlers there.
func New(host *node.Node, r *requester.Requester, m *master.Master, d *directory.Directory) *Service {
	s := &Service{Node: host, requester: r, master: m, directory: d, silentUntil: map[view.MemberID]time.Duration{}}
	s.descriptions = network.NewWaitQueue[entryReference](host.Network)
	s.counts = network.NewWaitQueue[*count](host.Network)
	s.relayed = network.NewWaitQueue[relayedDescribe](host.Network)
	router := &host.Router
	peer.Handle(router, s.handleQuery)
	peer.Handle(router, s.handleQueryMaster)
	peer.Handle(router, s.handleQueryEntry)
	peer.Handle(router, s.handleQueryEnd)
	peer.Handle(router, s.handleDescribe)
	peer.Handle(router, s.handleDescription)
	return s
}

// CountStalledDumps returns the number of dumps that have waited for stallTime without receiving an entry.
func (s *Service) CountStalledDumps() (count int) {
	const stallTime = 100 * time.Millisecond
	for _, pending := range s.queries {
		if pending.message.Action == peer.ActionDump && len(pending.dump.entries) == 0 && pending.deadline-s.Now < queryTimeout-stallTime {
			count++
		}
	}
	return count
}

// HasQueries reports whether the node waits for the answer to a query.
func (s *Service) HasQueries() bool { return len(s.queries) > 0 }

// GetNextDeadline returns the earlier of limit and the time at which a query must be repeated or ended.
func (s *Service) GetNextDeadline(limit time.Duration) time.Duration {
	for _, pending := range s.queries {
		limit = min(limit, pending.deadline, cmp.Or(pending.resendAt, limit))
		if pending.epoch != s.View.Epoch && !pending.dump.isDescribing {
			return s.Now
		}
	}
	return limit
}

// CanContinue reports whether Continue has work.
func (s *Service) CanContinue() bool {
	return len(s.queries)+s.descriptions.Len()+s.counts.Len()+s.relayed.Len() > 0 && s.hasDueWork()
}

func (s *Service) hasDueWork() bool {
	return s.descriptions.CanResume() || s.counts.CanResume() || s.relayed.CanResume() ||
		len(s.queries) > 0 && s.GetNextDeadline(s.Now+1) <= s.Now
}

// Continue repeats and ends the queries that are due, and continues dumps while the work budget lasts.
func (s *Service) Continue() {
	for _, pending := range slices.Clone(s.queries) {
		switch {
		case s.Now >= pending.deadline && pending.dump.isDescribing:
			s.recordSilentOwners(&pending.dump)
			s.finishQuery(pending, nil)
		case s.Now >= pending.deadline:
			s.finishQuery(pending, fmt.Errorf("the group's master did not answer within %v", queryTimeout))
		case pending.dump.isDescribing:
		case pending.epoch != s.View.Epoch || pending.resendAt != 0 && s.Now >= pending.resendAt:
			pending.message.Key, pending.absentNode = pending.message.Key[:pending.rootKeyLength], 0
			s.sendQuery(pending)
		}
	}
	s.descriptions.Resume(s.sendDescribe)
	s.counts.Resume(s.continueCount)
	s.relayed.Resume(s.sendRelayed)
}
