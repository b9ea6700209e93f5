package main

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func init() { commandConstructors = append(commandConstructors, newLocksCommand) }

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks {NAME | --node NODE | --pid PID | --directory DIRECTORY | --waiting | --blockers}",
		Short: "Show who holds and who waits for a resource, or list locks",
		Long: `Show the master, the holders and the waiters in queue order. Without --kind and --json,
show all three kinds of NAME.

Without NAME, list the locks that match all of --node, --pid, --directory and --waiting, in all
lockspaces and kinds unless those are given. Waiters come before holders, the oldest first.
Only operators see the user, the labels and the paths of other users' locks.`,
	}
	listing := addListingFlags(command)
	command.Args = listing.checkArguments
	daemon := addDaemonFlags(command, defaultAdminTimeout)
	selection := addResourceFlags(command, true)
	isJSON := command.Flags().Bool("json", false, "print one JSON object; with NAME, for one kind")
	var isExact bool
	addExactFlag(command, &isExact)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if listing.isListing() {
			return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
				if err := listing.completeFilter(ctx, client, selection, isExact); err != nil {
					return err
				}
				return listing.printListing(ctx, client, *isJSON)
			})
		}
		target, err := selection.parseResource(arguments[0])
		if err != nil {
			return err
		}
		kinds := []loftlock.Kind{loftlock.Meta, loftlock.Write, loftlock.Open}
		if *isJSON || command.Flags().Changed("kind") {
			kinds = []loftlock.Kind{target.Kind}
		}
		return daemon.callDaemon(command.Context(), func(ctx context.Context, client *loftlock.Client) error {
			resolution := &pathlock.Resolution{Names: []pathlock.Name{{Lockspace: target.Lockspace, Name: target.Name}}}
			if !isExact {
				resolution, err = pathlock.Inspect(ctx, loftlock.File{Lockspace: target.Lockspace, Path: target.Name})
				if err != nil {
					// err is not wrapped, because a timeout here is not the daemon's.
					return errors.New(err.Error() + "; to show a name that is not a file, use --exact")
				}
			}
			target.Name = resolution.Names[resolution.PrimaryIndex].Name
			dumps := make([]report.KindDump, len(kinds))
			for index, kind := range kinds {
				dumps[index].Kind = kind
				if dumps[index].LockDump, err = resolution.GetLocks(ctx, client, kind); err != nil {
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
