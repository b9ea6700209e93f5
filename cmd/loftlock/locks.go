package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
)

func init() { commandConstructors = append(commandConstructors, newLocksCommand) }

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks NAME",
		Short: "Show who holds and who waits for a resource",
		Long: `Show the master, the holders and the waiters in queue order. Without --kind and --json,
show all three kinds of NAME.`,
		Args: requireArguments("NAME"),
	}
	daemon := addDaemonFlags(command, defaultAdminTimeout)
	selection := addResourceFlags(command, true)
	isJSON := command.Flags().Bool("json", false, "print one JSON object, for one kind")
	isExact := command.Flags().Bool("exact", false, "do not clean NAME as a path")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := selection.parseResource(arguments[0])
		if err != nil {
			return err
		}
		if *isExact {
			target.Name = arguments[0]
		}
		kinds := []loftlock.Kind{loftlock.Meta, loftlock.Write, loftlock.Open}
		if *isJSON || command.Flags().Changed("kind") {
			kinds = []loftlock.Kind{target.Kind}
		}
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			dumps := make([]report.KindDump, len(kinds))
			for index, kind := range kinds {
				target.Kind, dumps[index].Kind = kind, kind
				if dumps[index].LockDump, err = client.GetLocks(ctx, target); err != nil {
					return err
				}
			}
			if *isJSON {
				return writeIndentedJSON(command.OutOrStdout(), dumps[0].LockDump)
			}
			_, err := io.WriteString(command.OutOrStdout(), report.FormatLocks(target.Lockspace, target.Name, dumps))
			return err
		})
	}
	return command
}
