package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
)

func init() { commandConstructors = append(commandConstructors, newVoterCommand) }

func newVoterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "voter",
		Short: "Change the set of voters",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	daemon := addDaemonFlags(command, defaultAdminTimeout)
	command.AddCommand(&cobra.Command{
		Use:   "remove NODE",
		Short: "Pass the vote of a stopped node to a member",
		Long: `A voter whose daemon was stopped keeps its vote. If it will stay off, this command
passes the vote to a running member. NODE is a number that ` + "`loftlock status`" + ` lists
as stopped. A majority of the voters must be running.`,
		Args: requireArguments("NODE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			node, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil || node == 0 {
				return fmt.Errorf("NODE is %q: expected a number from 1", arguments[0])
			}
			return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
				if err := client.RemoveVoter(ctx, uint32(node)); err != nil {
					return err
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "node %d is no longer a voter\n", node)
				return err
			})
		},
	})
	return command
}
