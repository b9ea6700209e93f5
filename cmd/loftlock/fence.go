package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
)

// fenceProgressInterval is how often `fence node` asks for the error of the latest attempt.
const fenceProgressInterval = 500 * time.Millisecond

func init() { commandConstructors = append(commandConstructors, newFenceCommand) }

func newFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence",
		Short: "Fence a node, or confirm its fence",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	daemon := addDaemonFlags(command, defaultAdminTimeout)
	command.AddCommand(newFenceNodeCommand(daemon), newFenceKnfsdCommand(), &cobra.Command{
		Use:   "ack NODE",
		Short: "Confirm that a dead node and all its applications have stopped",
		Long: `Release the locks of NODE, a number or a name, which must have been declared dead. Run
this only after verifying that the machine is off or cut off from the storage: an
application that still runs there would write without its locks.`,
		Args: requireArguments("NODE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
				node, err := resolveNode(ctx, client, arguments[0])
				if err != nil {
					return err
				}
				if err := client.AcknowledgeFence(ctx, node); err != nil {
					return err
				}
				_, err = fmt.Fprintf(command.OutOrStdout(), "the fence of node %d is confirmed\n", node)
				return err
			})
		},
	})
	return command
}

func newFenceNodeCommand(daemon *daemonFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "node NODE",
		Short: "Have a member declared dead and fenced",
		Long: `Treat NODE, a number or a name, as failed: its daemon exits, it is fenced, and its locks
are released. A fence agent may power the machine off. For a node that still works, use
` + "`loftlock drain`" + ` instead.

The command returns once the locks are released, and prints the errors of failed attempts.
The fence continues if the command is interrupted or times out. On NODE itself, the
command returns once the node is declared dead.`,
		Args: requireArguments("NODE"),
	}
	reason := command.Flags().String("reason", "", "`TEXT` for the status and the logs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			node, err := resolveNode(ctx, client, arguments[0])
			if err != nil {
				return err
			}
			if err := fenceWithProgress(ctx, command, client, node, *reason); err != nil {
				return err
			}
			outcome := "is fenced, and its locks are released"
			if node == client.Node() {
				outcome = "is declared dead, and will be fenced"
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "node %d %s\n", node, outcome)
			return err
		})
	}
	return command
}

// fenceWithProgress fences node, and prints each new error of its fence.
func fenceWithProgress(
	ctx context.Context, command *cobra.Command, client *loftlock.Client, node uint32, reason string,
) error {
	result := make(chan error, 1)
	go func() { result <- client.FenceNode(ctx, node, reason) }()
	for lastError := ""; ; {
		select {
		case err := <-result:
			if errors.Is(err, context.DeadlineExceeded) {
				return fmt.Errorf("timeout: node %d is not fenced yet; `loftlock status` shows the progress", node)
			}
			return err
		case <-time.After(fenceProgressInterval):
		}
		status, _ := client.GetStatus(ctx) // FenceNode reports the cause of a failure.
		for _, fence := range status.Fences {
			if fence.Node == node && fence.LastError != "" && fence.LastError != lastError {
				lastError = fence.LastError
				command.PrintErrf("the fence of node %d has failed and is retried: %q\n", node, lastError)
			}
		}
	}
}

// resolveNode returns the number of the node that text names by number or by name.
func resolveNode(ctx context.Context, client *loftlock.Client, text string) (uint32, error) {
	if number, err := strconv.ParseUint(text, 10, 32); err == nil && number > 0 {
		return uint32(number), nil
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	var matches []uint32
	for _, node := range status.Nodes {
		if strings.EqualFold(node.Name, text) {
			matches = append(matches, node.Node)
		}
	}
	switch len(matches) {
	case 0:
		return 0, fmt.Errorf("unknown node %q: expected a number from 1, or a name that `loftlock status` shows", text)
	case 1:
		return matches[0], nil
	}
	return 0, fmt.Errorf("the nodes %v all have the name %q: give a number", matches, text)
}
