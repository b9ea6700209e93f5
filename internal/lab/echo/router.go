package echo

import (
	"bytes"
	"math/rand/v2"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

// router forwards messages. It implements transport.Endpoint, without retransmission.
type router struct {
	self view.MemberID
	// streams is indexed by member ID, from 1.
	streams    []stream
	readyPeers []view.MemberID
	clients    map[uint32]*eventloop.Connection
	frame      []byte
}

type stream struct {
	input  []byte
	output bytes.Buffer
}

// routeMessage handles a message that has message.Legs left, counting the one back to its origin.
func (r *router) routeMessage(message Message) {
	origin := view.MemberID(message.origin)
	if message.Legs > 1 {
		if next := r.choosePeer(origin); next != 0 {
			message.Legs--
			r.sendMessage(next, message)
			return
		}
	}
	if message.NoReply {
		return
	}
	message.Legs, message.PaddingLength = 0, 0
	if origin != r.self {
		r.sendMessage(origin, message)
	} else if connection := r.clients[message.client]; connection != nil {
		r.frame = message.Append(r.frame[:0])
		connection.Send(r.frame)
	}
}

// choosePeer returns a random member other than this one and origin, or zero.
func (r *router) choosePeer(origin view.MemberID) view.MemberID {
	memberCount := len(r.streams) - 1
	if memberCount == 1 || memberCount == 2 && origin != r.self {
		return 0
	}
	for {
		if peer := view.MemberID(1 + rand.N(memberCount)); peer != r.self && peer != origin {
			return peer
		}
	}
}

func (r *router) sendMessage(peer view.MemberID, message Message) {
	output := &r.streams[peer].output
	if output.Len() == 0 {
		r.readyPeers = append(r.readyPeers, peer)
	}
	output.Write(message.Append(output.AvailableBuffer()))
}

func (r *router) ResetConnection(peer view.MemberID) { r.streams[peer].input = nil }

func (r *router) Receive(peer view.MemberID, data []byte) error {
	stream := &r.streams[peer]
	if len(stream.input) > 0 {
		stream.input = append(stream.input, data...)
		data = stream.input
	}
	rest, err := decodeMessages(data, func(message Message) {
		if message.origin != 0 && int(message.origin) < len(r.streams) {
			r.routeMessage(message)
		}
	})
	stream.input = append(stream.input[:0], rest...)
	return err
}

func (r *router) TakeReadyPeers() []view.MemberID {
	ready := r.readyPeers
	r.readyPeers = r.readyPeers[:0]
	return ready
}

func (r *router) ReadOutput(peer view.MemberID, buffer []byte) int {
	return copy(buffer, r.streams[peer].output.Next(len(buffer)))
}

func (r *router) HasOutput(peer view.MemberID) bool { return r.streams[peer].output.Len() > 0 }

// client is the eventloop.Handler of one client connection.
type client struct {
	router *router
	id     uint32
}

func (c *client) HandleInput(data []byte) int {
	rest, err := decodeMessages(data, func(message Message) {
		message.origin, message.client = uint16(c.router.self), c.id
		c.router.routeMessage(message)
	})
	if err != nil {
		c.HandleClose(err)
	}
	return len(data) - len(rest)
}

func (*client) HandleWritable() {}

func (c *client) HandleClose(error) {
	c.router.clients[c.id].Close()
	delete(c.router.clients, c.id)
}
