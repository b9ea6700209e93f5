package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const defaultAdminTimeout = 30 * time.Second

// addSocketFlag defines --socket. Pass its value to loftlock.Dial.
func addSocketFlag(command *cobra.Command, socketPath *string) {
	usage := fmt.Sprintf("`PATH` of the daemon's socket (default $%s, or %s)",
		loftlock.SocketVariable, loftlock.DefaultSocketPath)
	command.PersistentFlags().StringVar(socketPath, "socket", "", usage)
}

// daemonFlags are the flags of a command that makes administrative calls.
type daemonFlags struct {
	socketPath string
	timeout    time.Duration
}

// addDaemonFlags defines --socket and --timeout for command and its subcommands.
func addDaemonFlags(command *cobra.Command, defaultTimeout time.Duration) *daemonFlags {
	flags := new(daemonFlags)
	addSocketFlag(command, &flags.socketPath)
	command.PersistentFlags().DurationVar(&flags.timeout, "timeout", defaultTimeout,
		"time to wait for the daemon's answer; 0 is no limit")
	return flags
}

// callDaemon connects and runs call within the timeout.
func (f *daemonFlags) callDaemon(ctx context.Context, call func(context.Context, *loftlock.Client) error) error {
	if f.timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	client, err := loftlock.Dial(ctx, f.socketPath)
	if err == nil {
		err = errors.Join(call(ctx, client), client.Close())
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the daemon at socket %q did not answer within %v",
			loftlock.ResolveSocketPath(f.socketPath), f.timeout)
	}
	return err
}

// resourceFlags select a resource together with a NAME argument.
type resourceFlags struct {
	lockspace string
	kind      string
}

// addResourceFlags defines --lockspace and, if hasKind, --kind.
func addResourceFlags(command *cobra.Command, hasKind bool) *resourceFlags {
	flags := &resourceFlags{kind: loftlock.Write.String()}
	command.Flags().StringVar(&flags.lockspace, "lockspace", resource.DefaultLockspace, "`NAME` of the lockspace")
	if hasKind {
		command.Flags().StringVar(&flags.kind, "kind", flags.kind, "`KIND` of the resource: meta, write or open")
		addFlagCompletions(command, "kind", "meta", "write", "open")
	}
	return flags
}

// parseResource returns the resource for name, as it was typed.
func (f *resourceFlags) parseResource(name string) (loftlock.Resource, error) {
	kind, err := loftlock.ParseKind(f.kind)
	if err != nil {
		return loftlock.Resource{}, err
	}
	target := loftlock.Resource{Lockspace: f.lockspace, Name: name, Kind: kind}
	return target, resource.CheckName(len(target.Lockspace), len(target.Name))
}

func addExactFlag(command *cobra.Command, isExact *bool) {
	command.Flags().BoolVar(isExact, "exact", false, "treat NAME as an opaque name instead of a path")
}

func addFlagCompletions(command *cobra.Command, flagName string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName,
		cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// writeIndentedJSON prints value for a --json flag.
func writeIndentedJSON(output io.Writer, value any) error {
	return report.WriteJSON(output, value, "  ")
}

// requireArguments returns a validator for exactly the named positional arguments.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < len(names):
			return fmt.Errorf("%s is missing; usage: %s", names[len(arguments)], command.UseLine())
		case len(arguments) > len(names):
			return fmt.Errorf("unexpected argument %q; usage: %s", arguments[len(names)], command.UseLine())
		}
		return nil
	}
}
