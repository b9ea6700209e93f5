// Package embedded runs a Loftlock node inside a Go program, such as a file
// system daemon. The node is a full member of its cluster, and the program uses
// it through the same [loftlock.Client] as it would use a separate daemon.
//
// A synchronous call on a locally mastered lock runs on the calling goroutine
// and makes no system call. docs/embedded.md describes the differences from a
// separate daemon.
package embedded

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon"
)

// ErrStopped reports a call on a Node that has stopped.
var ErrStopped = daemon.ErrStopped

// Options configures a Node.
type Options struct {
	// ConfigPath names the node's configuration file, as for `loftlock serve`.
	// The default is /etc/loftlock/loftlock.toml.
	ConfigPath string
	// Logger receives the node's log. The default writes to standard error, as
	// the file's [log] table says.
	Logger *slog.Logger
}

// Node is a running member of a cluster. It is safe for concurrent use. It
// handles no signals and changes no setting of the Go runtime.
type Node struct{ daemon *daemon.Daemon }

// Start starts a node and returns without waiting for it to join its cluster.
// Lock requests wait until it has. End the node with [Node.Shutdown].
func Start(options Options) (*Node, error) {
	settings, err := config.Load(cmp.Or(options.ConfigPath, config.DefaultPath))
	if err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = daemon.NewLogger(os.Stderr, settings.Log)
	}
	started, err := daemon.Start(settings, daemon.Options{Logger: options.Logger})
	if err != nil {
		return nil, fmt.Errorf("start node %d: %w", settings.Node, err)
	}
	return &Node{daemon: started}, nil
}

// Connect returns a new client of the node, which may use the operator commands.
// ctx bounds only the setup. Closing the client releases its locks.
func (n *Node) Connect(ctx context.Context) (*loftlock.Client, error) {
	opened, err := openConnection(n.daemon)
	if err != nil {
		return nil, err
	}
	return loftlock.NewClient(ctx, opened)
}

// Ready returns a channel that is closed once the node is a member and has its
// first lease. It stays open if the node stops before that.
func (n *Node) Ready() <-chan struct{} { return n.daemon.Ready() }

// Done returns a channel that is closed once the node has stopped, also by
// itself: after a drain, or because the cluster has declared it dead.
func (n *Node) Done() <-chan struct{} { return n.daemon.Done() }

// Wait waits for Done. It returns nil after Close, and after a drain or a
// Shutdown that left no lock holder behind. Otherwise it returns the cause.
func (n *Node) Wait() error { return n.daemon.Wait() }

// Shutdown refuses new locks, waits up to drain_timeout for the clients to
// release theirs, hands the node's groups to other members and leaves the
// cluster. If a lock is still held, the node stops without leaving and will be
// fenced. Shutdown returns the result of Wait.
func (n *Node) Shutdown() error {
	n.daemon.Shutdown()
	return n.Wait()
}

// Close stops the node at once, which the cluster treats as a failure and
// answers with a fence. It has no effect on a node that has stopped.
func (n *Node) Close() { n.daemon.Close() }
