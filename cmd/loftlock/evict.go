package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
)

func init() { commandConstructors = append(commandConstructors, newEvictCommand) }

func newEvictCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evict --node NODE --pid PID",
		Short: "End the locks of one process by killing it",
		Long: `Kill the process PID of NODE, as ` + "`loftlock locks`" + ` shows them, its descendants and the
processes that share its connection. The command works from any node, and returns once
the locks are released. They stay held while one of those processes can still write, for
example in uninterruptible sleep; the command then fails and says what is needed.`,
		Args: requireArguments(),
	}
	daemon, flags := addDaemonFlags(command, defaultAdminTimeout), command.Flags()
	nodeName := flags.String("node", "", "the holder's `NODE`, a number or a name")
	pid := flags.Int32("pid", 0, "the holder's `PID`")
	reason := flags.String("reason", "", "`TEXT` for the log of NODE")
	isJSON := flags.Bool("json", false, "print one JSON object")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *nodeName == "" || !flags.Changed("pid") {
			return errors.New("--node or --pid is missing; usage: " + command.UseLine())
		}
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			node, err := resolveNode(ctx, client, *nodeName)
			if err != nil {
				return err
			}
			eviction, err := client.Evict(ctx, node, *pid, *reason)
			if errors.Is(err, loftlock.ErrUnavailable) { // The daemon's message says why.
				return errors.New(strings.TrimPrefix(err.Error(), loftlock.ErrUnavailable.Error()+": "))
			} else if err != nil {
				return err
			}
			if *isJSON {
				return writeIndentedJSON(command.OutOrStdout(), eviction)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "process %d (%s) on node %d is evicted: %d locks released, %d processes killed\n",
				*pid, report.Escape(eviction.Command), node, eviction.LockCount, len(eviction.KilledPIDs))
			return err
		})
	}
	return command
}
