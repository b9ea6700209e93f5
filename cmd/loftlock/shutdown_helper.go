package main

import (
	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/command/service"
	"github.com/lofthouse-pictures/loftlock/internal/config"
)

func init() { commandConstructors = append(commandConstructors, newShutdownHelperCommand) }

func newShutdownHelperCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:    "shutdown-helper",
		Short:  "If the machine is shutting down, wait until its other systemd units have stopped",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			if !service.IsSystemStopping(ctx) {
				return nil
			}
			if err := service.WaitForOtherUnits(ctx); err != nil || configPath == "" {
				return err
			}
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			return service.StopClients(ctx, settings.DataDirectory, service.ClientExitTimeout)
		},
	}
	command.Flags().StringVar(&configPath, "stop-clients", "",
		"then end the remaining clients of the daemon with this configuration `FILE`")
	return command
}
