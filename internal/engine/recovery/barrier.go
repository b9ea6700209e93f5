package recovery

import (
	"math"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/network"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The barrier tells every member when all have finished a step. It runs over a tree of the view's
// members, so a step costs two messages for each member and does not connect every pair of nodes.

// shardSet is a bitmap of directory shards, without its trailing zeros.
type shardSet []byte

func (s *shardSet) contains(index int) bool {
	return index/8 < len(*s) && (*s)[index/8]>>(index%8)&1 != 0
}

func (s *shardSet) addBits(offset int, bits byte) {
	*s = append(*s, make([]byte, max(offset+1-len(*s), 0))...)
	(*s)[offset] |= bits
}

func (s *shardSet) add(index int) { s.addBits(index/8, 1<<(index%8)) }

func (s *shardSet) merge(other []byte) {
	for offset, bits := range other {
		s.addBits(offset, bits)
	}
}

type barrierState struct {
	root, parent view.MemberID // parent is zero at the root
	// subtree holds the node itself and then its children, each with the last step that it has finished.
	subtree []arrival
	// arrivedStep is the last step of the whole subtree, and reachedStep that of all members.
	arrivedStep, reachedStep uint32
}

type arrival struct {
	id   view.MemberID
	step uint32
}

// resetBarrier starts the barrier of a new view at step zero. The view's absent node has a barrier of its own.
func (r *Recovery) resetBarrier() {
	absentNode := r.GetAbsentNode()
	members := slices.DeleteFunc(slices.Clone(r.View.Members), func(member view.Member) bool {
		return member.Successor != 0 || (member.ID == absentNode) != (r.Self == absentNode)
	})
	index := slices.IndexFunc(members, func(member view.Member) bool { return member.ID == r.Self })
	r.barrier = barrierState{root: members[0].ID, subtree: []arrival{{id: r.Self}}}
	fanOut := int(math.Ceil(math.Sqrt(float64(len(members))))) // two levels below the root
	if index > 0 {
		r.barrier.parent = members[(index-1)/fanOut].ID
	}
	for child := index*fanOut + 1; child <= (index+1)*fanOut && child < len(members); child++ {
		r.barrier.subtree = append(r.barrier.subtree, arrival{id: members[child].ID})
	}
}

// describeStep returns a step for a message. That of a round's preparation carries the shards as the node knows them.
func (r *Recovery) describeStep(step uint32) peer.BarrierStep {
	described := peer.BarrierStep{Epoch: r.View.Epoch, Step: step}
	if step%stepsPerRound == stepPrepared {
		described.Shards = r.shards
	}
	return described
}

func (r *Recovery) handleArrived(sender view.MemberID, message peer.Arrived) {
	barrier := &r.barrier
	if message.Epoch != r.View.Epoch {
		return
	}
	r.shards.merge(message.Shards)
	step := message.Step
	for index := range barrier.subtree {
		if barrier.subtree[index].id == sender {
			barrier.subtree[index].step = message.Step
		}
		step = min(step, barrier.subtree[index].step)
	}
	if step <= barrier.arrivedStep {
		return
	}
	barrier.arrivedStep = step
	if barrier.parent == 0 {
		network.Send(r.Network, r.Self, peer.Reached{BarrierStep: r.describeStep(step)})
	} else {
		network.Send(r.Network, barrier.parent, peer.Arrived{BarrierStep: r.describeStep(step)})
	}
}

// handleReached ignores a second request for the same round.
func (r *Recovery) handleReached(_ view.MemberID, message peer.Reached) {
	barrier := &r.barrier
	if message.Epoch != r.View.Epoch || message.Step <= barrier.reachedStep {
		return
	}
	for _, child := range barrier.subtree[1:] {
		network.Send(r.Network, child.id, message)
	}
	r.shards.merge(message.Shards)
	for barrier.reachedStep < message.Step {
		barrier.reachedStep++
		r.advanceRound(barrier.reachedStep)
	}
}
