package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
)

func init() { commandConstructors = append(commandConstructors, newRemasterCommand) }

func newRemasterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remaster",
		Short: "Move or pin groups, or pause the remastering policy",
		Long: `NAME is any name in the group: beauty.1001.exr selects beauty.1000.exr to beauty.1099.exr.
NODE is a number or a name. A subcommand prints nothing if it succeeds.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	daemon := addDaemonFlags(command, defaultAdminTimeout)
	unpinGroup := func(client *loftlock.Client, ctx context.Context, target loftlock.Resource, _ uint32) error {
		return client.UnpinGroup(ctx, target)
	}
	command.AddCommand(
		newGroupCommand(daemon, "move NAME NODE", "Make NODE the master of NAME's group", (*loftlock.Client).MoveGroup),
		newGroupCommand(daemon, "pin NAME NODE", "Move NAME's group to NODE and keep it there",
			(*loftlock.Client).PinGroup),
		newGroupCommand(daemon, "unpin NAME", "Let the policy move NAME's group again", unpinGroup),
		newPolicyCommand(daemon, "pause", "Pause the remastering policy on all nodes",
			(*loftlock.Client).PauseRemastering),
		newPolicyCommand(daemon, "resume", "Resume the remastering policy", (*loftlock.Client).ResumeRemastering),
	)
	return command
}

// newGroupCommand returns a subcommand whose arguments, as listed in use, are NAME and possibly NODE.
func newGroupCommand(
	daemon *daemonFlags, use, summary string,
	apply func(*loftlock.Client, context.Context, loftlock.Resource, uint32) error,
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: requireArguments(strings.Fields(use)[1:]...)}
	selection := addResourceFlags(command, false)
	var isExact bool
	addExactFlag(command, &isExact)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := selection.parseResource(arguments[0])
		if err != nil {
			return err
		}
		if !isExact {
			target = loftlock.File{Lockspace: target.Lockspace, Path: target.Name}.Resource(target.Kind)
		}
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			var node uint32
			if len(arguments) > 1 {
				if node, err = resolveNode(ctx, client, arguments[1]); err != nil {
					return err
				}
			}
			return apply(client, ctx, target, node)
		})
	}
	return command
}

func newPolicyCommand(
	daemon *daemonFlags, use, summary string, apply func(*loftlock.Client, context.Context) error,
) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: requireArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
				return apply(client, ctx)
			})
		},
	}
}
