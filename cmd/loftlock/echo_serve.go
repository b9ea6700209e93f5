//go:build !packaged

package main

import (
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/lab/echo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

func init() { commandConstructors = append(commandConstructors, newEchoServeCommand) }

func newEchoServeCommand() *cobra.Command {
	var keyFile string
	options := echo.Options{Logger: slog.Default()}
	command := &cobra.Command{
		Use:    "echo-serve",
		Short:  "Run one daemon of the benchmarks' echo floor; it prints \"ready\" once connected",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := config.ReadKey(keyFile)
			if err != nil {
				return err
			}
			options.ClusterKey = key[:]
			options.NotifyReady = func() { fmt.Fprintln(command.OutOrStdout(), "ready") }
			eventloop.DedicateProcess(eventloop.MaxHeapSlackBytes)
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
			return echo.Serve(ctx, options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Addresses, "addresses", nil, "HOST:PORT of every echo daemon")
	flags.IntVar(&options.Index, "index", 0, "position of this daemon in --addresses, from 0")
	flags.StringVar(&options.ListenAddress, "listen", "",
		"address to bind (default: this daemon's entry in --addresses)")
	flags.StringVar(&options.SocketPath, "socket", "echo.sock", "path of the clients' Unix socket")
	flags.StringVar(&keyFile, "key-file", config.KeyFileName, "path of the shared key")
	return command
}
