package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
)

// drainProgressInterval is how often `drain` asks what the node waits for.
const drainProgressInterval = 250 * time.Millisecond

func init() { commandConstructors = append(commandConstructors, newDrainCommand) }

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain [NODE]",
		Short: "Make a node leave the cluster without a failure",
		Long: `NODE is a number or a name. The default is this machine's node.

The node hands its groups and directory shards to the others, waits until its clients have
released their locks, and leaves. A process that holds a lock, and its descendants, can take
further ones. All others are refused. The node's mounts keep serving, and stop once they are
idle. The command prints what the node waits for.

The drain continues if this command is interrupted or times out. --cancel ends it.`,
		Args: cobra.MaximumNArgs(1),
	}
	daemon := addDaemonFlags(command, 0)
	isCancellation := command.Flags().Bool("cancel", false, "end the drain, so that the node accepts locks again")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			var err error
			node := client.Node()
			if len(arguments) > 0 {
				if node, err = resolveNode(ctx, client, arguments[0]); err != nil {
					return err
				}
			}
			outcome := "has left the cluster"
			if *isCancellation {
				outcome, err = "accepts locks again", client.CancelNodeDrain(ctx, node)
			} else {
				err = drainWithProgress(ctx, command, client, node)
			}
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "node %d %s\n", node, outcome)
			}
			return err
		})
	}
	return command
}

// drainWithProgress drains node, and prints each new cause of waiting.
func drainWithProgress(ctx context.Context, command *cobra.Command, client *loftlock.Client, node uint32) error {
	result := make(chan error, 1)
	go func() { result <- client.DrainNode(ctx, node) }()
	var waits []string
	for {
		select {
		case err := <-result:
			if errors.Is(err, context.DeadlineExceeded) && len(waits) > 0 {
				return fmt.Errorf("timeout: node %d is still draining, and waits for %s; `loftlock drain --cancel "+
					"%[1]d` ends it",
					node, strings.Join(waits, "; "))
			}
			return err
		case <-time.After(drainProgressInterval):
		}
		status, err := client.GetMemberStatus(ctx, node)
		if err != nil {
			continue // Drain reports the cause.
		}
		for _, wait := range status.Process.DrainWaits {
			if !slices.Contains(waits, wait) {
				command.PrintErrf("node %d waits for %s\n", node, wait)
			}
		}
		waits = status.Process.DrainWaits
	}
}
