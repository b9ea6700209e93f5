// Command loftlock is the Loftlock daemon, its client commands and its test tools.
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

// commandConstructors lists the subcommands. Each command's file adds its own.
var commandConstructors []func() *cobra.Command

// exitError makes the process exit with code. A nil cause prints nothing.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return fmt.Sprintf("exit status %d", e.code)
	}
	return e.cause.Error()
}

func (e *exitError) Unwrap() error { return e.cause }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "loftlock",
		Short:         "A distributed lock manager with memory-aware remastering",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	makeIntegerFlagsDecimal(root)
	return root
}

func main() {
	err := runOffMainThread(newRootCommand().Execute)
	if err == nil {
		return
	}
	exit := &exitError{code: 1, cause: err}
	errors.As(err, &exit)
	if exit.cause != nil {
		fmt.Fprintln(os.Stderr, "loftlock:", err)
	}
	os.Exit(exit.code)
}
