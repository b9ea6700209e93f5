// Package nodetest lets a test run one role on a node that is alone in its view. The test plays the other roles.
package nodetest

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/engine/node"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// workBudget is enough for any test's step.
const workBudget = 1 << 20

// NewNode returns a node with a view, a lease and no role.
func NewNode(t *testing.T) *node.Node {
	t.Helper()
	const self, capBytes = 1, 4 << 20
	host, err := node.New(node.Config{Self: self, CapBytes: capBytes}, 1, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(host.Close)
	members, shards := []view.Member{{ID: self, Node: 1, CapBytes: capBytes}}, []view.Shard{{Owner: self, Epoch: 1}}
	host.SetView(&view.View{Epoch: 1, GroupDigits: resource.DefaultGroupDigits, Members: members, Shards: shards})
	host.Loads.SetMembers(members)
	host.LeaseDeadline = time.Hour
	host.Cells.SetWorkBudget(workBudget)
	host.Network.Dispatch = host.Router.RouteAll
	return host
}

// SendMessage passes message to its handler, and delivers the messages that it causes.
func SendMessage[M peer.Message[M]](host *node.Node, message M) {
	network.Send(host.Network, host.Self, message)
	host.Network.ReceiveLocalMessages()
}

// Recorder collects the messages of one type. A message without a Recorder or a role causes a panic.
type Recorder[M peer.Message[M]] struct {
	host     *node.Node
	messages []M
}

// NewRecorder registers a Recorder as the handler of M.
func NewRecorder[M peer.Message[M]](host *node.Node) *Recorder[M] {
	r := &Recorder[M]{host: host}
	peer.Handle(&host.Router, func(_ view.MemberID, message M) { r.messages = append(r.messages, message) })
	return r
}

// TakeMessages returns the messages since the last call, whose number must be expectedCount.
func (r *Recorder[M]) TakeMessages(t *testing.T, expectedCount int) []M {
	t.Helper()
	r.host.Network.ReceiveLocalMessages()
	messages := r.messages
	r.messages = nil
	if len(messages) != expectedCount {
		t.Fatalf("the messages are %T%+v, expected %d", messages, messages, expectedCount)
	}
	return messages
}
