package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/sys/forkwait"
)

const replayCheckTimeout = 10 * time.Second

// checkReplay returns an error if a daemon with settings could not take over the running one's locks, or not promptly.
func checkReplay(ctx context.Context, settings *config.Config) error {
	ctx, cancel := context.WithTimeout(ctx, replayCheckTimeout)
	defer cancel()
	snapshot, registryError := registry.Read(settings.DataDirectory)
	if _, err := os.Stat(settings.Socket.Path); errors.Is(err, fs.ErrNotExist) {
		isRunning := snapshot.Incarnation != 0 && snapshot.Daemon.IsRunning() && !daemon.IsDataDirectoryUnused(settings.DataDirectory)
		switch {
		case isRunning && len(snapshot.Clients) > 0:
			return fmt.Errorf("the running daemon has clients, but no socket at %s: drain the node before you change socket.path", settings.Socket.Path)
		case !isRunning && registryError == nil && isAddressInUse(ctx, settings.GetListenAddress()):
			return fmt.Errorf("another process listens on %s: if that is the daemon, drain the node before you change its paths", settings.GetListenAddress())
		}
	}
	client, err := loftlock.Dial(ctx, settings.Socket.Path)
	if err != nil {
		return nil //nolint:nilerr // No daemon runs.
	}
	defer client.Close()
	if client.Node() != settings.Node && !settings.IsNodeAutomatic {
		return fmt.Errorf("node is %d, but the running daemon is node %d: drain it, and delete its membership.db", settings.Node, client.Node())
	}
	status, err := client.GetStatus(ctx)
	index := slices.IndexFunc(status.Nodes, func(node loftlock.NodeStatus) bool { return node.Node == status.Node })
	if err != nil || index < 0 || status.Nodes[index].Engine == nil {
		return nil //nolint:nilerr // A daemon that hangs or has not joined must not prevent its restart.
	}
	keys, keyError := config.ReadKeyring(settings.KeyFile)
	resolved, hostError := settings.ResolveHost(ctx)
	if err := cmp.Or(keyError, hostError); err != nil {
		return err
	}
	if err := checkAdmission(resolved, keys, status.Nodes, &status.Nodes[index]); err != nil {
		return err
	}
	running, capBytes := &status.Nodes[index], int64(settings.MemoryCap)
	hasLocks := running.Load.HeldLocks+running.Engine.PendingRequests > 0
	isOtherDirectory := registryError == nil && snapshot.Incarnation != running.Incarnation || daemon.IsDataDirectoryUnused(settings.DataDirectory)
	if hasLocks && isOtherDirectory {
		return fmt.Errorf("%s lacks the running daemon's clients: drain the node before you change data_directory", settings.DataDirectory)
	}
	if hasLocks && running.Engine.Suspended {
		return errors.New("the node is suspended, so its clients might not wait for the next daemon: restart it once it has a lease")
	}
	var peers []view.Member
	workerCount, clusterBytes := 0, running.Load.UsedBytes-running.Load.SurplusBytes
	for index := range status.Nodes {
		switch node := &status.Nodes[index]; {
		case node.Role == loftlock.RoleWorker: // It masters nothing, so no replay waits for its fence.
			workerCount++
		case node.State == loftlock.NodeDead && (hasLocks || running.State == loftlock.NodeReplaying):
			return fmt.Errorf("after a restart, all of this node's clients might wait for the fence of node %d", node.Node)
		case node != running:
			peers = append(peers, view.Member{CapBytes: node.CapBytes, Rack: node.Rack, Site: node.Site})
			clusterBytes += node.Load.UsedBytes - node.Load.SurplusBytes
		}
	}
	ownGrowthBytes, growthBytes := countConnectionGrowth(status.Nodes, running)
	if capBytes >= running.CapBytes && ownGrowthBytes < running.CapBytes/100 {
		return nil
	}
	clusterBytes += growthBytes
	self := view.Member{CapBytes: capBytes, Role: settings.Role, Rack: settings.Rack, Site: settings.Site}
	return daemon.CheckLoweredCap(self, peers, workerCount, running.Engine.RequesterBytes, clusterBytes)
}

// checkAdmission returns an error if the members in nodes would not accept a daemon with settings and keys as the successor of running.
func checkAdmission(settings *config.Config, keys config.Keyring, nodes []loftlock.NodeStatus, running *loftlock.NodeStatus) error {
	if runningRole := cmp.Or(running.Role, loftlock.RoleServer); settings.Role.String() != runningRole {
		return fmt.Errorf("role is %q, but the running daemon is a %s: drain the node before you change role", settings.Role, runningRole)
	}
	// A member with one key reports no ID. That key is the one with which the running daemon signs.
	// If that daemon has one key too, daemon.CheckHost has verified that it is the first of keys.
	runningKeyID, _, _ := strings.Cut(cmp.Or(running.KeyIDs, keys.ListIDs()[0]), ",")
	for index := range nodes {
		node := &nodes[index]
		if node.Node == running.Node {
			continue
		}
		if !strings.EqualFold(settings.Name, running.Name) && strings.EqualFold(settings.Name, node.Name) {
			return fmt.Errorf("name is %q, which node %d has too, so a restart could lose this node's locks: choose another name", settings.Name, node.Node)
		}
		memberKeyIDs := cmp.Or(node.KeyIDs, runningKeyID)
		if node.State != loftlock.NodeDead && keys.FormatIDs() != running.KeyIDs && !keys.CanConnect(strings.Split(memberKeyIDs, ",")) {
			return fmt.Errorf("key_file has the key IDs %s, with which this node could not connect to node %d with %s: "+
				"finish the previous round of the rotation there", strings.Join(keys.ListIDs(), ","), node.Node, memberKeyIDs)
		}
	}
	return nil
}

// countConnectionGrowth returns the memory that running, and that all servers among nodes, would be charged for connections beyond their present buffers.
func countConnectionGrowth(nodes []loftlock.NodeStatus, running *loftlock.NodeStatus) (ownBytes, totalBytes int64) {
	for index := range nodes {
		if node := &nodes[index]; node.Role != loftlock.RoleWorker && node.Engine != nil {
			bytes := max(placement.ComputeConnectionReserve(len(nodes))-node.Engine.BufferBytes, 0)
			if totalBytes += bytes; node == running {
				ownBytes = bytes
			}
		}
	}
	return ownBytes, totalBytes
}

func isAddressInUse(ctx context.Context, address string) bool {
	listener, err := forkwait.ListenTCP(ctx, net.ListenConfig{}, address)
	if err == nil {
		_ = listener.Close()
	}
	return errors.Is(err, syscall.EADDRINUSE)
}
