package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"

	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

const maxControlRequestLength = 1 << 10

// restartRequest and restartReply are the JSON messages of the supervisor's socket.
type (
	restartRequest struct {
		Node int `json:"node"`
	}
	restartReply struct {
		Error string `json:"error,omitempty"`
	}
)

// RequestRestart asks the supervisor of the cluster in directory to start the
// stopped node number, and returns once that serves.
func RequestRestart(ctx context.Context, directory string, number int) error {
	connection, err := unixsocket.Dial(ctx, layout(directory).getControlPath())
	if err != nil {
		return fmt.Errorf("no cluster is running in %s: %w", directory, err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var reply restartReply
	if err = json.NewEncoder(connection).Encode(restartRequest{number}); err == nil {
		err = json.NewDecoder(connection).Decode(&reply)
	}
	switch {
	case reply.Error != "":
		return errors.New(reply.Error)
	case err != nil && ctx.Err() != nil:
		return fmt.Errorf("node %d does not serve yet, see %s: %w",
			number, layout(directory).GetLogPath(number), ctx.Err())
	case err != nil:
		return fmt.Errorf("the supervisor of %s did not answer: %w", directory, err)
	}
	return nil
}

// serveControlSocket answers RequestRestart until the cluster is closed.
func (c *Cluster) serveControlSocket() error {
	path := c.getControlPath()
	if err := removeIfPresent(path); err != nil {
		return err
	}
	var listener *net.UnixListener
	err := unixsocket.WithAddress(path, func(address string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: address})
		return err
	})
	if err != nil {
		return err
	}
	listener.SetUnlinkOnClose(false) // The address is valid only inside WithAddress.
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			goroutines.Go(func() { c.serveControlConnection(ctx, connection) })
		}
	})
	c.cleanups = append(c.cleanups, func() error {
		cancel()
		defer goroutines.Wait()
		return errors.Join(listener.Close(), removeIfPresent(path))
	})
	return os.Chmod(path, 0o600)
}

func (c *Cluster) serveControlConnection(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var request restartRequest
	err := json.NewDecoder(io.LimitReader(connection, maxControlRequestLength)).Decode(&request)
	if err == nil {
		err = c.restartOnRequest(ctx, request.Node)
	}
	var reply restartReply
	if err != nil {
		reply.Error = err.Error()
	}
	_ = json.NewEncoder(connection).Encode(reply) // The caller may have gone.
}

// restartOnRequest allows for a daemon that the caller has just signaled and
// that is still exiting.
func (c *Cluster) restartOnRequest(ctx context.Context, number int) error {
	if err := checkNodeNumber(number, len(c.nodes)); err != nil {
		return err
	}
	exitContext, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	_ = c.WaitForExit(exitContext, number) // RestartNode reports a daemon that still runs.
	return c.RestartNode(ctx, number)
}
