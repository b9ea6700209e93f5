package main

import (
	"cmp"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
	"github.com/lofthouse-pictures/loftlock/internal/sys/logqueue"
	"github.com/lofthouse-pictures/loftlock/internal/sys/residency"
)

// startupJoinTimeout is how long systemd waits for the node to join. A boot must finish without a quorum too.
const startupJoinTimeout = 10 * time.Second

const errorOutputTimeout = 2 * time.Second

func init() { commandConstructors = append(commandConstructors, newServeCommand) }

func newServeCommand() *cobra.Command {
	var configPath string
	var isCheck bool
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run this machine's daemon",
		Long: `Run this machine's daemon in the foreground. It logs to standard error.

SIGHUP reads the configuration again, applies a new memory_cap, and logs the
other changed keys, which need a restart.

SIGTERM prepares a restart. If clients hold or await locks, and all of those
can replay them, the daemon exits and they keep their locks. The node is
then fenced unless the daemon is started again within failure_timeout.

SIGINT, or SIGTERM in any other case, drains the node: it refuses new locks,
waits up to drain_timeout for the clients to release theirs, and leaves the
cluster.
The exit status is nonzero if the node was declared dead, or had to stop while a
client held a lock.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			logger := daemon.NewLogger(command.ErrOrStderr(), settings.Log)
			if isCheck {
				return cmp.Or(daemon.CheckConfig(settings), daemon.CheckHost(command.Context(), settings, logger),
					checkReplay(command.Context(), settings))
			}
			if err = serveDaemon(configPath, settings, logger); err != nil {
				// The supervisor must see the exit even if a blocked standard error never takes the message.
				time.AfterFunc(errorOutputTimeout, func() { os.Exit(1) })
			}
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", config.DefaultPath, "configuration `FILE`")
	command.Flags().BoolVar(&isCheck, "check", false,
		"check the configuration, and the key, paths, users, groups and fence devices that it names, and that "+
			"this program can replace the running daemon, and exit")
	return command
}

// protectProcess keeps an overloaded machine from stalling the daemon, which would get the machine fenced.
func protectProcess(settings *config.Config, logger *slog.Logger) {
	if settings.LockMemory {
		if err := residency.LockMemory(); err != nil {
			logger.Warn("cannot apply lock_memory, so swapping can stall the daemon", "error", err)
		}
	}
	if settings.HighPriority {
		if err := residency.RaisePriority(); err != nil {
			logger.Warn("cannot apply all of high_priority", "error", err)
		}
	}
}

func serveDaemon(configPath string, settings *config.Config, blockingLogger *slog.Logger) error {
	logger := new(logqueue.Queue).WrapLogger(blockingLogger)
	const heapSlackPercent = 1 // of the cap
	eventloop.DedicateProcess(int64(settings.MemoryCap) * heapSlackPercent / 100)
	if settings.ShortTimeSlice {
		eventloop.ShortenTimeSlice()
	}
	protectProcess(settings, logger)
	// A closed log pipe must not kill the daemon, which would get the
	// machine fenced. Unlike signal.Ignore, this is not inherited by fence agents.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)

	node, err := daemon.Start(settings, daemon.Options{Logger: blockingLogger, IsRestartable: true, Version: version})
	if err != nil {
		return err
	}
	go trimExecutable(logger)
	go func() { // Reading the file can block, which must not delay a shutdown.
		for range reloads {
			node.Reload(func() (*config.Config, error) { return config.Load(configPath) })
		}
	}()
	notifySystemd := func(state string) {
		if _, err := systemd.SdNotify(false, state); err != nil {
			logger.Warn("cannot notify systemd", "state", state, "error", err)
		}
	}
	notifySystemd("STATUS=Joining the cluster")
	joinDeadline := time.After(startupJoinTimeout)
	for ready := node.Ready(); ; {
		select {
		case <-joinDeadline:
			notifySystemd(systemd.SdNotifyReady + "\nSTATUS=Not joined: `loftlock status` shows why")
		case <-ready:
			ready, joinDeadline = nil, nil
			notifySystemd(systemd.SdNotifyReady + "\nSTATUS=Serving")
		case received := <-signals:
			ready, joinDeadline = nil, nil
			notifySystemd(systemd.SdNotifyStopping + "\nSTATUS=Draining")
			if received == syscall.SIGTERM {
				node.Terminate()
			} else {
				node.Shutdown()
			}
		case <-node.Done():
			return node.Wait()
		}
	}
}
