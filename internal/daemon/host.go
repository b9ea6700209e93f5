package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
)

// CheckHost makes the checks of Start that depend on this machine, and changes nothing:
// the key, the paths, the users, the groups and the fence configuration. If the node's daemon
// runs, it also checks that this program could take its place in the cluster.
func CheckHost(ctx context.Context, settings *config.Config, logger *slog.Logger) error {
	key, err := config.ReadKey(settings.KeyFile)
	if err != nil {
		return err
	}
	if err := settings.CheckPaths(); err != nil {
		return err
	}
	if _, err := newAccessPolicy(settings.Socket); err != nil {
		return err
	}
	prepared, err := fence.Prepare(ctx, settings.Fence.GetConfig(), settings.GetFenceTarget())
	if err != nil {
		return err
	}
	if err := fence.CheckOwnPower(ctx, prepared, settings.GetFenceTarget(), logger); err != nil {
		return err
	}
	return checkRunningDaemon(ctx, settings, key, logger)
}

// checkRunningDaemon makes a peer's handshake with the daemon on the node's socket, if there is one.
// The other members accept the same key and peer protocol versions as that daemon.
func checkRunningDaemon(ctx context.Context, settings *config.Config, key config.Key, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, remoteAnswerTimeout)
	defer cancel()
	socket, err := unixsocket.Dial(ctx, settings.Socket.Path)
	if err != nil {
		return nil //nolint:nilerr // No daemon runs.
	}
	defer socket.Close()
	host, _, _ := net.SplitHostPort(settings.GetListenAddress()) // CheckConfig has validated it.
	peer, err := transport.Listen(transport.Options{
		ClusterKey: key[:], ListenAddress: net.JoinHostPort(host, "0"), AcknowledgeTimeout: remoteAnswerTimeout, Logger: logger,
	})
	if err != nil {
		return err
	}
	defer peer.Close()
	conn, err := peer.Dial(ctx, settings.GetListenAddress(), transport.ChannelAdmin)
	if err != nil {
		return fmt.Errorf("this program and configuration could not join the cluster of the running daemon, "+
			"so a restart would lose the node's locks: %w", err)
	}
	return conn.Close()
}
