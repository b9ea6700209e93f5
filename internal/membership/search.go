package membership

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// search is a node's way to a coordinator that it does not hear. In a small
// cluster it asks all voters and seeds at once. In a large one it asks one at a
// time, since each costs that voter a TLS handshake, and mostly waits to be
// called: a new coordinator announces itself to every member.
type search struct {
	// address is being asked until nextTime. nextTime is zero while there is no search.
	address  string
	nextTime time.Duration
	// pauseTime ends the time for which the node tries only the coordinator that it was told of.
	pauseTime time.Duration
	index     int
	backoff   backoff
	// A worker asks targetCount nodes from index on. redirectors has those that have named the coordinator.
	targetCount int
	redirectors []string
}

// sendToCoordinator also sends message to nodes that may know a newer
// coordinator, if the presumed one is silent.
func (m *member) sendToCoordinator(message Message) {
	targets := []replicated.Peer{m.target}
	switch {
	case m.hasCoordinator() && !message.NeedsAddressCheck:
	case m.isAwaitingSlowCoordinator():
	case message.Join != nil && len(message.Join.Replaceable) > 0 || message.NeedsAddressCheck:
		// A successor has no time to wait for a seed that is powered off.
		targets = append(targets, m.listSearchTargets()...)
	default:
		targets = append(targets, m.selectSearchTargets()...)
	}
	for index, peer := range targets {
		if !slices.ContainsFunc(targets[:index], func(p replicated.Peer) bool { return p.Address == peer.Address }) {
			addressed := message
			addressed.To = replicated.Peer{Address: peer.Address}
			m.send(&addressed)
		}
	}
}

// isAwaitingSlowCoordinator reports whether a member of a large cluster still has its connection to the silent coordinator.
// If that is overloaded, a search would overload the voters too. If it is paused, its successor calls each member but a demoted worker.
func (m *member) isAwaitingSlowCoordinator() bool {
	if m.id == 0 || m.EstimateClusterSize() <= smallClusterSize || m.replica != nil || m.catchUp != nil || m.isDemoted() ||
		m.now-m.contactTime >= 3*m.config.FailureTimeout {
		return false
	}
	coordinator := m.state.FindNode(m.target.Node)
	return coordinator != nil && m.config.IsConnected(m.target.Address, coordinator.Incarnation)
}

func (m *member) selectSearchTargets() []replicated.Peer {
	targets, clusterSize, s := m.listSearchTargets(), m.EstimateClusterSize(), &m.search
	if m.isWorker() && len(targets) > 0 {
		return m.selectWorkerSearchTargets(targets)
	}
	if clusterSize <= smallClusterSize || len(targets) == 0 || m.replica != nil || m.catchUp != nil ||
		m.id == 0 && m.config.Node <= smallClusterSize {
		return targets
	}
	if s.nextTime == 0 {
		s.index, s.nextTime = m.random.IntN(len(targets)), m.now
		if m.id != 0 {
			delay := ScaleBoundedInterval(2*m.config.FailureTimeout, clusterSize)
			s.nextTime += delay + m.drawDuration(delay)
		}
	}
	if m.now >= s.nextTime {
		s.index++
		s.address = targets[s.index%len(targets)].Address
		if s.address == m.target.Address {
			s.index++
			s.address = targets[s.index%len(targets)].Address
		}
		delay := s.backoff.takeDelay(m.config.FailureTimeout/2, m.config.FailureTimeout) // A connection may be slow.
		s.nextTime = m.now + delay + m.drawDuration(delay)
	}
	if m.now < s.pauseTime {
		return nil
	}
	return []replicated.Peer{{Address: s.address}}
}

// selectWorkerSearchTargets starts with a random one of targets, and doubles their number with each unanswered request.
// So a burst of workers spreads over the seeds, and retired seeds delay a worker only by the logarithm of their number.
func (m *member) selectWorkerSearchTargets(targets []replicated.Peer) []replicated.Peer {
	s := &m.search
	if s.targetCount == 0 {
		s.index, s.targetCount = m.random.IntN(len(targets)), 1
		if m.id != 0 { // A new coordinator calls it.
			s.nextTime = m.now + ScaleBoundedInterval(m.timing.election, m.EstimateClusterSize())
		}
	} else if m.now >= s.nextTime {
		s.targetCount = min(2*s.targetCount, len(targets))
	}
	if m.now < s.nextTime && m.id != 0 {
		return nil
	}
	if m.id != 0 { // Each target costs a voter a handshake, for thousands of workers.
		s.nextTime = m.now + ScaleBoundedInterval(m.config.FailureTimeout/2, m.EstimateClusterSize())
	}
	start := s.index % len(targets)
	return slices.Concat(targets[start:], targets[:start])[:min(s.targetCount, len(targets))]
}

// skipSearchTarget moves on from an address that cannot help.
func (m *member) skipSearchTarget(address string) {
	if m.search.address == address && address != "" {
		m.search.nextTime = m.now
	}
}

func (m *member) listVoterPeers() []replicated.Peer {
	peers := slices.Clone(m.voterHints)
	if m.catchUp != nil {
		for _, v := range m.catchUp.listVoters() {
			if !slices.Contains(peers, v.Peer) {
				peers = append(peers, v.Peer)
			}
		}
	}
	return peers
}

// listSearchTargets returns the voters and the seeds, without this node.
func (m *member) listSearchTargets() []replicated.Peer {
	var targets []replicated.Peer
	add := func(address string) {
		if peer := (replicated.Peer{Address: address}); address != "" && !m.ownAddresses[address] &&
			!slices.Contains(targets, peer) {
			targets = append(targets, peer)
		}
	}
	for _, peer := range m.listVoterPeers() {
		add(peer.Address)
		add(m.addresses[peer.Node])
	}
	for _, address := range m.config.Seeds {
		add(address)
	}
	return targets
}

func (m *member) handleRedirect(answer *redirect) {
	for _, peer := range answer.Peers {
		if _, exists := m.addresses[peer.Node]; !exists && peer.Node != m.config.Node {
			m.addresses[peer.Node] = peer.Address
			m.sendNow()
			if m.catchUp != nil {
				m.catchUp.queryNow()
			}
		}
	}
	if answer.Coordinator.Address != "" && answer.Term > m.targetTerm {
		m.setTarget(answer.Coordinator, answer.Term)
	} else if answer.Coordinator.Address != "" && !m.hasCoordinator() {
		m.target = answer.Coordinator // Terms start again if the only voter loses its latest state.
	}
	isNamed := answer.Coordinator.Address != "" && answer.Term >= m.targetTerm
	if m.isWorker() && m.id == 0 && (answer.IsQueued || isNamed) {
		m.search.nextTime = m.now + m.config.FailureTimeout/2
	}
	if m.search.address != "" && (answer.IsQueued || isNamed) { // Another node would give the same answer.
		m.search.nextTime = max(m.search.nextTime, m.now+m.config.FailureTimeout)
		if isNamed {
			m.search.pauseTime = m.now + m.config.FailureTimeout/2
		}
	}
}
