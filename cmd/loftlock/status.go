package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the members, their memory and load, and any recovery or fence in progress",
		Args:  requireArguments(),
	}
	daemon := addDaemonFlags(command, defaultAdminTimeout)
	isJSON := command.Flags().Bool("json", false, "print one JSON object")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := daemon.getStatus(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			return writeIndentedJSON(command.OutOrStdout(), status)
		}
		_, err = io.WriteString(command.OutOrStdout(), report.FormatStatus(&status))
		return err
	}
	return command
}

func (f *daemonFlags) getStatus(ctx context.Context) (status loftlock.ClusterStatus, err error) {
	err = f.callDaemon(ctx, func(ctx context.Context, client *loftlock.Client) error {
		status, err = client.GetStatus(ctx)
		return err
	})
	return status, err
}
