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
		Use:   "drain",
		Short: "Make this node leave the cluster without a failure",
		Long: `The node refuses new locks, hands its groups and directory shards to the others, waits
until its clients have released their locks, and leaves. Its mounts keep serving, and
stop once they are idle. The command prints what the node waits for.

The drain continues if this command is interrupted or times out. --cancel ends it.`,
		Args: requireArguments(),
	}
	daemon := addDaemonFlags(command, 0)
	isCancellation := command.Flags().Bool("cancel", false, "end the drain, so that the node accepts locks again")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			var err error
			outcome := "has left the cluster"
			if *isCancellation {
				outcome, err = "accepts locks again", client.CancelDrain(ctx)
			} else {
				err = drainWithProgress(ctx, command, client)
			}
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "node %d %s\n", client.Node(), outcome)
			}
			return err
		})
	}
	return command
}

// drainWithProgress drains the node of client, and prints each new cause of waiting.
func drainWithProgress(ctx context.Context, command *cobra.Command, client *loftlock.Client) error {
	result := make(chan error, 1)
	go func() { result <- client.Drain(ctx) }()
	var waits []string
	for {
		select {
		case err := <-result:
			if errors.Is(err, context.DeadlineExceeded) && len(waits) > 0 {
				return fmt.Errorf("timeout: node %d is still draining, and waits for %s; `loftlock drain --cancel` ends the drain",
					client.Node(), strings.Join(waits, "; "))
			}
			return err
		case <-time.After(drainProgressInterval):
		}
		status, err := client.GetNodeStatus(ctx)
		if err != nil {
			continue // Drain reports the cause.
		}
		for _, wait := range status.Process.DrainWaits {
			if !slices.Contains(waits, wait) {
				command.PrintErrf("node %d waits for %s\n", client.Node(), wait)
			}
		}
		waits = status.Process.DrainWaits
	}
}
