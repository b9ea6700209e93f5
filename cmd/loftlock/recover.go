package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/command/provision"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

func init() { commandConstructors = append(commandConstructors, newRecoverCommand) }

func newRecoverCommand() *cobra.Command {
	var configPath string
	var isConfirmed bool
	var options provision.RecoverOptions
	command := &cobra.Command{
		Use:   "recover",
		Short: "Restore a cluster whose voters' state is lost for good",
		Long: `Restore a cluster whose voters' state is lost for good. This node becomes the
only voter of a cluster without members, at a higher epoch. The other nodes join
it when they start, and voters are added from them.

Nobody is fenced, so first stop every daemon and every process that holds a lock,
on every node. Run this command on one node only, one of the configured seeds,
and first remove lost machines from its seeds: it waits for the others.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isConfirmed {
				return errors.New("recover forgets all members without fencing them: stop every daemon and lock " +
					"holder, then pass --all-stopped")
			}
			settings, err := config.Load(configPath)
			if err != nil {
				return err
			}
			epoch, err := provision.Recover(settings, options)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(),
				"Node %d is the only voter, at epoch %d. Start it and the other nodes.\n", settings.Node, epoch)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", config.DefaultPath, "configuration `FILE` of this node")
	flags.BoolVar(&isConfirmed, "all-stopped", false,
		"confirm that every daemon and every lock holder of the cluster is stopped")
	flags.IntVar(&options.VoterCount, "voters", 3, "number of voters to grow back to: 1, 3 or 5")
	flags.IntVar(&options.GroupDigits, "group-digits", resource.DefaultGroupDigits,
		"trailing digits in which the names of one group differ")
	flags.Uint32Var(&options.MinEpoch, "min-epoch", 0,
		"lowest `EPOCH` to start from, if the wall clock cannot be trusted")
	return command
}
