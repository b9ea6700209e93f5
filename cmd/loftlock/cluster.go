//go:build !packaged

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

const clusterStartTimeout = 2 * time.Minute

func init() { commandConstructors = append(commandConstructors, newClusterCommand) }

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run a cluster of daemon processes on this machine",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	directory := command.PersistentFlags().String("dir", "", "directory of the cluster's sockets, logs and state")
	for _, subcommand := range []*cobra.Command{newClusterUpCommand(directory), newClusterRestartCommand(directory),
		newFenceAgentCommand(directory)} {
		subcommand.Args = cobra.NoArgs
		subcommand.PreRunE = func(*cobra.Command, []string) error {
			if *directory == "" {
				return errors.New("--dir is required")
			}
			return nil
		}
		command.AddCommand(subcommand)
	}
	return command
}

func newClusterUpCommand(directory *string) *cobra.Command {
	var (
		options     localcluster.Options
		memoryCap   bytesize.Size
		assignments []string
		timeout     time.Duration
	)
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a local cluster and supervise it until SIGINT or SIGTERM",
		Long: `Start daemons on loopback, print a line that starts with "ready" once all serve, and
stop them on SIGINT or SIGTERM. Node K has DIR/node-K/loftlock.sock, pid, log and data/.
The same DIR restarts the same cluster.`,
		Example: "  loftlock cluster up --nodes 5 --memory-cap 256MiB --dir /tmp/locks",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			switch {
			case command.Flags().Changed("nodes") && options.NodeCount == 0:
				return errors.New("--nodes is 0: expected at least 1")
			case command.Flags().Changed("memory-cap") && memoryCap == 0:
				return errors.New("--memory-cap is 0: expected a size such as 256MiB")
			}
			options.Directory, options.MemoryCap = *directory, int64(memoryCap)
			if options.Settings, err = localcluster.ParseSettings(assignments); err != nil {
				return err
			}
			return superviseCluster(command, options, timeout)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 0,
		fmt.Sprintf("number of daemons (default: as before in DIR, or %d)", localcluster.DefaultNodeCount))
	addTopologyFlags(flags, &options)
	flags.Var(&memoryCap, "memory-cap", fmt.Sprintf("lock memory per node (default: as before in DIR, or %s)",
		bytesize.Size(localcluster.DefaultMemoryCap)))
	flags.Lookup("memory-cap").DefValue = "" // The help would add "(default 0B)".
	flags.DurationVar(&options.FailureTimeout, "failure-timeout", 0,
		"silence after which a node is declared dead (default: the daemon's)")
	flags.StringVar(&options.FenceMethod, "fence-method", "",
		"agent (kills the node's daemon and clients) or lease (default: agent, or lease on several machines)")
	addFenceTimingFlags(flags, &options.FenceTiming)
	flags.StringArrayVar(&assignments, "set", nil,
		"configuration `KEY=VALUE` for every node, such as log.level=debug; repeatable")
	flags.BoolVar(&options.LimitMemory, "limit-memory", false, "enforce each cap with a memory cgroup")
	flags.DurationVar(&timeout, "timeout", clusterStartTimeout, "time to wait until every node serves")
	return command
}

func addTopologyFlags(flags *pflag.FlagSet, options *localcluster.Options) {
	const defaultFirstPort = 8000
	flags.IntVar(&options.WorkerCount, "workers", 0, "`number` of workers, which are the last of --nodes")
	flags.IntVar(&options.RackCount, "racks", 0, "`number` of racks, each of consecutive servers")
	hosts := &options.Hosts
	flags.StringSliceVar(&hosts.Servers, "server-hosts", nil,
		"spread the servers over these `machines`, and run the same command on each")
	flags.StringSliceVar(&hosts.Workers, "worker-hosts", nil, "with --server-hosts, the `machines` of the workers")
	flags.StringVar(&hosts.Local, "host", "", "with --server-hosts, this machine's `name` in those lists")
	flags.StringVar(&hosts.KeyFile, "key-file", "", "with --server-hosts, the `file` with the cluster key")
	flags.IntVar(&hosts.FirstPort, "first-port", defaultFirstPort,
		"with --server-hosts, the `port` of node 1; the other nodes' follow it")
}

func addFenceTimingFlags(flags *pflag.FlagSet, timing *localcluster.FenceTiming) {
	flags.DurationVar(&timing.Delay, "fence-delay", 0, "time that the local fence agent takes before it kills a node")
	flags.DurationVar(&timing.FailureDuration, "fence-failure-duration", 0,
		"time for which the local fence agent fails, from its first attempt on a node")
}

func superviseCluster(command *cobra.Command, options localcluster.Options, timeout time.Duration) error {
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A reader may close its pipe after the "ready" line, which must not end the cluster.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	options.OnExit = func(exit localcluster.Exit) {
		if !exit.IsRequested {
			command.PrintErrf("node %d (pid %d) exited: %s\n", exit.Node, exit.PID, exit.Status)
		}
	}
	startContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil // A signal ended the start.
		}
		return err
	}
	nodes := cluster.ListLocalNodes()
	_, err = fmt.Fprintf(command.OutOrStdout(), "ready: %d nodes; node %d listens on %s\n",
		len(nodes), nodes[0], cluster.GetSocketPath(nodes[0]))
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, cluster.Close())
}

func newClusterRestartCommand(directory *string) *cobra.Command {
	var (
		node    int
		timeout time.Duration
	)
	command := &cobra.Command{
		Use:   "restart --dir DIR --node K",
		Short: "Start a stopped node of a running local cluster and wait until it serves",
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			return localcluster.RequestRestart(ctx, *directory, node)
		},
	}
	command.Flags().IntVar(&node, "node", 0, "node number, from 1")
	command.Flags().DurationVar(&timeout, "timeout", clusterStartTimeout, "time to wait until the node serves")
	cobra.CheckErr(command.MarkFlagRequired("node"))
	return command
}

func newFenceAgentCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:    "fence-agent --dir DIR",
		Short:  "Kill a local node's daemon and clients; reads a ClusterLabs request from standard input",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			err := localcluster.RunFenceAgent(command.Context(), *directory, command.InOrStdin())
			if errors.Is(err, localcluster.ErrNodeOff) {
				return &exitError{code: 2}
			}
			return err
		},
	}
}
