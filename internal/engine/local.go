package engine

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// localQueue holds the messages to the node itself. They reach the same handlers
// as any other, so that there is one grant path and no reentrancy.
type localQueue struct {
	// decoded holds the first messages, which need no encoding while they are few
	// and self-contained. encoded holds all that follow.
	decoded []wire.Message
	encoded []byte
}

func (q *localQueue) isEmpty() bool { return len(q.decoded) == 0 && len(q.encoded) == 0 }

func (q *localQueue) appendMessage(message *wire.Message) {
	if len(q.encoded) == 0 && len(q.decoded) < InputBatchLength && message.IsSelfContained() {
		q.decoded = append(q.decoded, *message)
	} else {
		q.encoded = message.Append(q.encoded)
	}
}

// receiveLocalMessages alternates between two queues, because a handler may send to the node itself.
func (e *Engine) receiveLocalMessages() {
	peers := &e.peers
	for !peers.local.isEmpty() && e.canServe() {
		queue := peers.local
		e.findPeer(e.config.Self).bulkBytes = 0
		peers.local, peers.localSpare = peers.localSpare, queue
		e.dispatchBatch(e.config.Self, queue.decoded)
		if len(queue.encoded) > 0 {
			if err := e.dispatchAll(e.config.Self, queue.encoded); err != nil {
				panic(fmt.Sprintf("member %d rejected its own message: %v", e.config.Self, err))
			}
		}
		queue.decoded, queue.encoded = queue.decoded[:0], queue.encoded[:0]
		if cap(queue.encoded) > 2*peers.windowBytes {
			queue.encoded = nil
		}
	}
}
