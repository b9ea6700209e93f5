//go:build !packaged

package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/bench"
	"github.com/lofthouse-pictures/loftlock/internal/lab/experiment"
)

func init() { commandConstructors = append(commandConstructors, newBenchServeCommand) }

func newBenchServeCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:    bench.ServeCommand + " VARIANT",
		Short:  "Run one daemon for `bench`, with the placement policy that the JSON object VARIANT describes",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var variant experiment.Variant
			if err := json.Unmarshal([]byte(arguments[0]), &variant); err != nil {
				return fmt.Errorf("variant %q: %w", arguments[0], err)
			}
			if err := variant.Validate(); err != nil {
				return err
			}
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			settings.Remastering.Variant = variant
			return serveDaemon(configPath, settings, daemon.NewLogger(command.ErrOrStderr(), settings.Log))
		},
	}
	command.Flags().StringVar(&configPath, "config", config.DefaultPath, "configuration `FILE`")
	return command
}
