package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// minFreeBytes holds the files that a daemon of a small cluster replaces at its start.
const minFreeBytes = 256 << 10

// CheckHost makes the checks of Start that depend on this machine, and changes nothing:
// the key, the paths, the users, the groups and the fence configuration. If the node's daemon
// runs, it also checks that this program could take its place in the cluster.
func CheckHost(ctx context.Context, settings *config.Config, logger *slog.Logger) error {
	keys, err := config.ReadKeyring(settings.KeyFile)
	if err != nil {
		return err
	}
	if settings, err = settings.ResolveHost(ctx); err != nil {
		return err
	}
	if err := settings.CheckPaths(); err != nil {
		return err
	}
	if err := checkListenAddress(ctx, settings, net.DefaultResolver.LookupNetIP); err != nil {
		return err
	}
	if err := errors.Join(checkFreeSpace(settings.DataDirectory), checkFreeSpace(filepath.Dir(settings.Socket.Path))); err != nil {
		return err
	}
	access, err := newAccessPolicy(settings.Socket)
	if err != nil {
		return err
	}
	if err := checkClientAccess(settings, access.permissions); err != nil {
		return err
	}
	if err := checkFenceMethod(settings); err != nil {
		return err
	}
	warnAboutDescriptorLimit(settings, logger)
	warnAboutQuorumFile(ctx, settings, logger)
	prepared, err := fence.Prepare(ctx, settings.Fence.GetConfig(), settings.GetFenceTarget())
	if err != nil {
		return err
	}
	if err := prepared.CheckDisks(); err != nil {
		return err
	}
	if err := fence.CheckOwnPower(ctx, prepared, settings.GetFenceTarget(), logger); err != nil {
		return err
	}
	return checkRunningDaemon(ctx, settings, keys, logger)
}

// warnAboutQuorumFile is no error, since a node that cannot use the file is still a member.
func warnAboutQuorumFile(ctx context.Context, settings *config.Config, logger *slog.Logger) {
	if settings.QuorumFile == "" || settings.Role == view.RoleWorker {
		return
	}
	if _, err := quorumfile.New(settings.QuorumFile, remoteAnswerTimeout, false).ReadRecords(ctx, []uint32{settings.Node}); err != nil {
		logger.Warn("this node cannot vote without the quorum file, which a voter creates at its first start with it", "error", err)
	}
}

// checkRunningDaemon makes a peer's handshake with the daemon on the node's socket, if there is one.
// The other members accept the same key and peer protocol versions as that daemon.
func checkRunningDaemon(ctx context.Context, settings *config.Config, keys config.Keyring, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, remoteAnswerTimeout)
	defer cancel()
	socket, err := unixsocket.Dial(ctx, settings.Socket.Path)
	if err != nil {
		return nil //nolint:nilerr // No daemon runs.
	}
	defer socket.Close()
	if version := queryClientVersion(socket); version != 0 && version < wire.ReplayVersion {
		logger.Warn("the running daemon is too old to have a successor: stop all nodes before the upgrade")
		return nil
	}
	host, port, _ := net.SplitHostPort(settings.GetListenAddress()) // CheckConfig has validated it.
	if port == "0" {                                                // The daemon has chosen its port.
		return nil
	}
	peer, err := openTemporaryTransport(host, keys, logger)
	if err != nil {
		return err
	}
	defer peer.Close()
	conn, err := peer.Dial(ctx, settings.GetListenAddress(), transport.ChannelAdmin)
	if err == nil {
		defer conn.Close()
		if len(keys) > 1 { // The daemon's key may be the other one. It refuses ours only after the dial has returned.
			err = confirmAcceptance(conn)
		}
	}
	if err != nil {
		return fmt.Errorf("this program and configuration could not join the cluster of the running daemon, "+
			"so a restart would lose the node's locks: %w", err)
	}
	return nil
}

func openTemporaryTransport(host string, keys config.Keyring, logger *slog.Logger) (*transport.Transport, error) {
	return transport.Listen(transport.Options{
		ClusterKey: keys[0][:], OtherKeys: keys.ListOtherKeys(),
		ListenAddress: net.JoinHostPort(host, "0"), AcknowledgeTimeout: remoteAnswerTimeout, Logger: logger,
	})
}

// CheckSeedsStopped returns an error if a daemon with the cluster key answers at one of the seeds of settings.
func CheckSeedsStopped(ctx context.Context, settings *config.Config, keys config.Keyring) error {
	ctx, cancel := context.WithTimeout(ctx, remoteAnswerTimeout)
	defer cancel()
	peer, err := openTemporaryTransport("", keys, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer peer.Close()
	errs := make([]error, len(settings.Seeds))
	var dials sync.WaitGroup
	for index, seed := range settings.Seeds {
		dials.Go(func() {
			if conn, err := peer.Dial(ctx, seed, transport.ChannelAdmin); err == nil {
				errs[index] = errors.Join(fmt.Errorf("the daemon at %s still runs: stop the daemon on every machine first", seed), conn.Close())
			}
		})
	}
	dials.Wait()
	return errors.Join(errs...)
}

// confirmAcceptance returns an error unless the daemon at the other end of conn answers a query.
func confirmAcceptance(conn *transport.Conn) error {
	_ = conn.SetDeadline(time.Now().Add(remoteAnswerTimeout)) // The transfers then fail too.
	_, err := conn.Write([]byte{statusQuery})
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if err != nil {
		return fmt.Errorf("it does not accept the first key of key_file, or does not answer: %w", err)
	}
	return nil
}

// queryClientVersion returns the protocol version that the daemon on socket chooses, or zero.
func queryClientVersion(socket net.Conn) uint16 {
	hello := wire.Request{Type: wire.RequestHello, MinVersion: wire.MinClientVersion, MaxVersion: wire.MaxClientVersion}
	_ = socket.SetDeadline(time.Now().Add(remoteAnswerTimeout / 2)) // The read then fails too, as it does after a failed write.
	_, _ = socket.Write(hello.Append(nil))
	buffer := make([]byte, maxSmallAnswerLength)
	length, _ := socket.Read(buffer)
	var welcome wire.Event
	if body, _, _ := wire.SplitFrame(buffer[:length], len(buffer)); body == nil || welcome.Decode(body) != nil {
		return 0
	}
	return welcome.Version
}

// checkFreeSpace writes a file without a name in directory, if that exists and the caller may do so.
func checkFreeSpace(directory string) error {
	file, err := os.CreateTemp(directory, "check")
	if err == nil {
		err = os.Remove(file.Name())
		_, writeError := file.Write(make([]byte, minFreeBytes))
		err = errors.Join(err, writeError, file.Sync(), file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("the daemon could not write its files in %s: %w", directory, err)
	}
	return nil
}

// CheckReplayMemory returns an error unless the daemon self could join the other servers in peers, beside workerCount
// workers, and adopt locks that take requesterBytes. Only the members' caps, roles and failure domains count.
func CheckReplayMemory(self view.Member, peers []view.Member, workerCount int, requesterBytes int64) error {
	capBytes, linkCount := self.CapBytes, len(peers)+1+workerCount
	marks := placement.ComputeServerWatermarks(capBytes, append(slices.Clip(peers), self), workerCount, 0)
	minBytes := placement.ComputeMinCap(linkCount)
	if self.IsWorker() && len(peers) > 0 {
		linkCount, marks, minBytes = len(peers), placement.ComputeWorkerWatermarks(capBytes, peers), placement.ComputeMinWorkerCap(len(peers))
	}
	if capBytes < minBytes {
		return fmt.Errorf("memory_cap is %v: expected at least %v for %d members", bytesize.Size(capBytes), bytesize.Size(minBytes), linkCount)
	}
	if limitBytes := marks.Requester + marks.Surplus; requesterBytes > limitBytes {
		return fmt.Errorf("memory_cap %v holds %d bytes of the clients' locks, which take %d: drain the node before the restart",
			bytesize.Size(capBytes), limitBytes, requesterBytes)
	}
	return nil
}
