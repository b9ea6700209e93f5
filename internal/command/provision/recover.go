package provision

import (
	"context"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// RecoverOptions describes the cluster that Recover starts again.
type RecoverOptions struct {
	VoterCount, GroupDigits int
	// MinEpoch is a lower bound for the new epoch, besides the wall clock and any state that is left.
	MinEpoch uint32
}

// Recover makes the stopped node of settings the only voter of a cluster without
// members, and returns its epoch. Every daemon and lock holder must be stopped.
func Recover(settings *config.Config, options RecoverOptions) (epoch uint32, err error) {
	if err := checkClusterShape(options.VoterCount, options.GroupDigits); err != nil {
		return 0, err
	}
	keys, err := config.ReadKeyring(settings.KeyFile)
	if err != nil {
		return 0, err
	}
	lock, err := daemon.LockDataDirectory(settings.DataDirectory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if settings.QuorumFile != "" { // The record of the recovery would stop the voters of a running cluster for good.
		if err := daemon.CheckSeedsStopped(context.Background(), settings, keys); err != nil {
			return 0, err
		}
	}
	// The new state has no incarnation, so the daemon would wait for every earlier client, also one without a lock.
	if err := registry.RemoveMirror(settings.Socket.Path); err != nil {
		return 0, err
	}
	return membership.Recover(settings.DataDirectory, membership.RecoverConfig{
		ClusterID:   keys[0].GetClusterID(),
		Self:        replicated.Peer{Node: settings.Node, Address: settings.Address},
		VoterCount:  options.VoterCount,
		GroupDigits: options.GroupDigits,
		MinEpoch:    options.MinEpoch,
		QuorumFile:  settings.QuorumFile,
	})
}
