package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// maxRedirectedCount joiners of one seed may be connecting to the coordinator at a time.
const maxRedirectedCount = 16

// redirectQueue sends the joiners of a large cluster on to the coordinator as fast as that completes their handshakes.
type redirectQueue struct {
	// waiting has one request of each node, oldest first.
	waiting []*Message
	// deadlines has, by incarnation, the time at which each redirected joiner stops counting, if it does not report its arrival.
	deadlines map[uint64]time.Duration
}

// sendRedirect answers a request that only a coordinator of this generation can handle.
func (m *member) sendRedirect(request *Message) {
	answer, q := m.newRedirect(request), &m.redirects
	_, isRedirected := q.deadlines[request.Incarnation]
	isPaced := request.Join != nil && (request.From.Node > smallClusterSize || request.Role == view.RoleWorker) ||
		request.Renewal != nil && m.EstimateClusterSize() > maxAnnouncementCount
	if !isPaced || answer.Coordinator.Address == "" || isRedirected || m.hasEnded {
		m.reply(request, &Message{Redirect: answer})
		return
	}
	if index := slices.IndexFunc(q.waiting, func(other *Message) bool { return other.From == request.From }); index >= 0 {
		q.waiting[index] = request
	} else if len(q.waiting) < MaxMemberCount {
		q.waiting = append(q.waiting, request)
	}
	if len(q.waiting)+len(q.deadlines) > maxRedirectedCount {
		m.reply(request, &Message{Redirect: &redirect{IsQueued: true}})
	}
}

func (m *member) releaseRedirects() {
	q := &m.redirects
	maps.DeleteFunc(q.deadlines, func(_ uint64, deadline time.Duration) bool { return m.now >= deadline })
	for len(q.waiting) > 0 && len(q.deadlines) < maxRedirectedCount {
		request := q.waiting[0]
		q.waiting, q.deadlines[request.Incarnation] = slices.Delete(q.waiting, 0, 1), m.now+m.timing.renewal
		m.reply(request, &Message{Redirect: m.newRedirect(request)})
	}
	if len(q.waiting) > 0 {
		m.wakeAt(slices.Min(slices.Collect(maps.Values(q.deadlines))))
	}
}

func (m *member) newRedirect(request *Message) *redirect {
	answer := &redirect{}
	if m.coordinator != nil {
		answer.Term, answer.Coordinator = m.coordinator.term, m.getPeer()
	} else if m.hasCoordinator() && m.target.Address != m.config.Address {
		answer.Term, answer.Coordinator = m.targetTerm, m.target
	}
	if request.Join != nil {
		for _, node := range request.Join.Lookups {
			if address, exists := m.addresses[node]; exists {
				answer.Peers = append(answer.Peers, replicated.Peer{Node: node, Address: address})
			}
		}
	}
	return answer
}
