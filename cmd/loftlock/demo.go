//go:build !packaged

package main

import (
	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/lab/bench"
)

func init() { commandConstructors = append(commandConstructors, newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run a small studio on a local cluster, kill a node and check the result",
		Long: "Start five daemons on loopback, run the studio workload, move a hot shot, kill a node,\n" +
			"check the recorded history and clean up. It takes about 20 seconds and needs no root.",
		Args: cobra.NoArgs,
		RunE: runUntilInterrupted(func(command *cobra.Command, _ []string) error {
			return bench.RunDemo(command.Context(), command.OutOrStdout(), "")
		}),
	}
}
