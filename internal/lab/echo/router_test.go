package echo

import (
	"context"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestRouterUsesTheRequestedNumberOfLegs(t *testing.T) {
	for _, test := range []struct {
		nodeCount, expectedCount int
		message                  Message
	}{
		{4, 0, Message{Legs: 1}}, {4, 2, Message{Legs: 2}}, {3, 3, Message{Legs: 3}},
		{4, 1, Message{Legs: 2, NoReply: true}}, {2, 2, Message{Legs: 3}}, {1, 0, Message{Legs: 2}},
	} {
		routers := make([]*router, test.nodeCount+1)
		for id := range routers {
			routers[id] = &router{self: view.MemberID(id), streams: make([]stream, len(routers))}
		}
		(&client{router: routers[1]}).HandleInput(test.message.Append(nil))
		messageCount, buffer := 0, make([]byte, 100)
		for sender := routers[1]; len(sender.readyPeers) > 0; messageCount++ {
			receiver := routers[sender.TakeReadyPeers()[0]]
			if err := receiver.Receive(sender.self, buffer[:sender.ReadOutput(receiver.self, buffer)]); err != nil {
				t.Fatal(err)
			}
			sender = receiver
		}
		if messageCount != test.expectedCount {
			t.Errorf("%+v: %d peer messages", test, messageCount)
		}
	}
}

func TestDaemonsAnswerEveryMessage(t *testing.T) {
	directory, addresses := t.TempDir(), make([]string, 3)
	for index := range addresses {
		listener, err := net.Listen("tcp", "127.0.9."+strconv.Itoa(index+1)+":0")
		if err != nil {
			t.Fatal(err)
		}
		addresses[index] = listener.Addr().String()
		_ = listener.Close()
	}
	var daemons sync.WaitGroup
	defer daemons.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, 2*len(addresses))
	for index := range addresses {
		daemons.Go(func() {
			results <- Serve(ctx, Options{
				Addresses: addresses, Index: index, SocketPath: filepath.Join(directory, strconv.Itoa(index)),
				ClusterKey: []byte("key"), Logger: slog.New(slog.DiscardHandler), NotifyReady: func() { results <- nil },
			})
		})
	}
	for range addresses {
		if err := <-results; err != nil {
			t.Fatal(err)
		}
	}

	conn, err := unixsocket.Dial(ctx, filepath.Join(directory, "0"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	const messageCount = 3000
	var requests []byte
	for id := range messageCount {
		requests = (&Message{ID: uint64(id), Legs: uint8(1 + id%MaxLegs), PaddingLength: id}).Append(requests)
	}
	go func() { _, _ = conn.Write(requests) }()
	replies := make([]byte, messageCount*(wire.FrameHeaderLength+headerLength))
	if _, err := io.ReadFull(conn, replies); err != nil {
		t.Fatal(err)
	}
	answered := make(map[uint64]bool)
	if _, err := decodeMessages(replies, func(reply Message) { answered[reply.ID] = true }); err != nil || len(answered) != messageCount {
		t.Fatalf("%d distinct replies, error %v", len(answered), err)
	}
}
