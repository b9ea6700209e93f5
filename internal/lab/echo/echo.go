// Package echo is the floor of the benchmarks: a daemon with Loftlock's event
// loop, sockets and TLS, which returns messages without any lock logic.
package echo

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
)

// Options configures one echo daemon.
type Options struct {
	// Addresses lists every daemon, and Index is this one's position in it, from 0.
	Addresses []string
	Index     int
	// ListenAddress defaults to Addresses[Index].
	ListenAddress string
	SocketPath    string
	ClusterKey    []byte
	Logger        *slog.Logger
	// NotifyReady is called once, when the daemon is connected to the others.
	NotifyReady func()
}

// Serve runs an echo daemon until ctx is done.
func Serve(ctx context.Context, options Options) error {
	if options.Index < 0 || options.Index >= len(options.Addresses) {
		return fmt.Errorf("index %d is outside the %d addresses", options.Index, len(options.Addresses))
	}
	if options.ListenAddress == "" {
		options.ListenAddress = options.Addresses[options.Index]
	}
	loop, err := eventloop.New()
	if err != nil {
		return err
	}
	defer loop.Close()
	port, err := transport.Listen(transport.Options{
		ClusterKey: options.ClusterKey, ListenAddress: options.ListenAddress, AcknowledgeTimeout: time.Minute,
		Logger: options.Logger,
	})
	if err != nil {
		return err
	}
	defer port.Close()

	members := &view.View{Epoch: 1}
	for index, address := range options.Addresses {
		members.Members = append(members.Members,
			view.Member{ID: view.MemberID(index + 1), Node: uint32(index + 1), Address: address})
	}
	router := &router{
		self:    members.Members[options.Index].ID,
		streams: make([]stream, len(members.Members)+1),
		clients: make(map[uint32]*eventloop.Connection),
	}
	mesh := transport.NewMesh(transport.MeshOptions{Transport: port, Loop: loop, Logger: options.Logger})
	defer mesh.Close()
	mesh.Start(router, router.self, members)
	port.Serve(map[transport.Channel]transport.Handler{transport.ChannelLock: mesh.HandleConnection})

	closeClients, err := listenForClients(loop, router, options)
	if err != nil {
		return err
	}
	defer closeClients()

	isStopped, isReady := false, false
	defer context.AfterFunc(ctx, func() { loop.Post(func() { isStopped = true }) })()
	for !isStopped {
		if !isReady && mesh.IsComplete() {
			isReady = true
			options.NotifyReady()
		}
		loop.Wait(eventloop.NoDeadline)
		loop.Dispatch()
		mesh.SendOutput()
		loop.Flush()
	}
	return nil
}

func listenForClients(loop *eventloop.Loop, router *router, options Options) (closeClients func(), err error) {
	descriptor, err := unixsocket.Listen(options.SocketPath,
		unixsocket.Permissions{Mode: 0o600, UserID: -1, GroupID: -1})
	if err != nil {
		return nil, err
	}
	var lastID uint32
	listener, err := loop.Listen(descriptor, options.Logger, func(descriptor int) {
		lastID++
		connection, err := loop.Attach(descriptor, &client{router: router, id: lastID}, eventloop.ClientOptions)
		if err != nil {
			options.Logger.Warn("cannot accept a client", "error", err)
			return
		}
		router.clients[lastID] = connection
	})
	return func() {
		listener.Close()
		for _, connection := range router.clients {
			connection.Close()
		}
		_ = os.Remove(options.SocketPath)
	}, err
}
