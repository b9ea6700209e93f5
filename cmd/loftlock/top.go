package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/command/top"
)

const (
	minTopInterval    = 100 * time.Millisecond
	defaultTopTimeout = 5 * time.Second
)

func init() { commandConstructors = append(commandConstructors, newTopCommand) }

func newTopCommand() *cobra.Command {
	var options top.Options
	command := &cobra.Command{
		Use:   "top",
		Short: "Watch every node's memory, mastery and rates, and the hottest groups",
		Long: `Refresh the cluster's status until q or Ctrl-C. The keys m, r, o and n sort the nodes by
memory, mastered resources, operations or number. If standard output is not a terminal,
print one report after another.`,
		Args: requireArguments(),
	}
	daemon := addDaemonFlags(command, defaultTopTimeout)
	command.Flags().DurationVarP(&options.Interval, "interval", "d", time.Second, "time between refreshes")
	command.Flags().UintVarP(&options.Count, "count", "n", 0, "exit after this many refreshes; 0 is no limit")
	command.Flags().BoolVar(&options.IsJSON, "json", false, "print each status as one line of JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Interval < minTopInterval {
			return fmt.Errorf("--interval is %v: expected at least %v", options.Interval, minTopInterval)
		}
		ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		options.GetStatus, options.Input, options.Output = daemon.getStatus, os.Stdin, os.Stdout
		return top.Run(ctx, options)
	}
	return command
}
