//go:build packaged

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

// The build tag `packaged` leaves out internal/lab, with its naive placement policies and
// fault injection, so that a production daemon cannot run them. The commands that need
// it keep their names, and run a second executable that is built without the tag.

// labExecutable is relative to the directory of this executable.
const labExecutable = "../lib/loftlock/loftlock-lab"

// labCommands maps a command to its summary. One without a summary is hidden.
var labCommands = map[string]string{
	"bench":       "Run a workload, check its history and report latency, memory and recovery",
	"bench-serve": "",
	"check":       "Check a recorded history against the seven promises",
	"cluster":     "Run a cluster of daemon processes on this machine",
	"demo":        "Run a small studio on a local cluster, kill a node and check the result",
	"echo-serve":  "",
}

func init() {
	for name, summary := range labCommands {
		commandConstructors = append(commandConstructors, func() *cobra.Command { return newLabCommand(name, summary) })
	}
}

func newLabCommand(name, summary string) *cobra.Command {
	command := &cobra.Command{
		Use:                name,
		Short:              summary,
		Hidden:             summary == "",
		DisableFlagParsing: true,
		RunE:               func(*cobra.Command, []string) error { return executeLab() },
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			cobra.CompErrorln(executeLab().Error())
			return nil, cobra.ShellCompDirectiveError
		},
	}
	command.SetHelpFunc(func(*cobra.Command, []string) { command.PrintErrln("loftlock:", executeLab()) })
	return command
}

// executeLab replaces this process and keeps its arguments. It returns only after a failure.
func executeLab() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	path := filepath.Join(filepath.Dir(executable), labExecutable)
	return fmt.Errorf("this command needs %s: %w", path, syscall.Exec(path, os.Args, os.Environ()))
}
