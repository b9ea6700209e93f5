package main

import (
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/command/service"
)

func init() { commandConstructors = append(commandConstructors, newStopHelperCommand) }

func newStopHelperCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "stop-helper UNIT",
		Short:  "Unless systemd is restarting UNIT, end the process MAINPID with SIGINT",
		Hidden: true,
		Args:   requireArguments("UNIT"),
		RunE: func(command *cobra.Command, arguments []string) error {
			text := os.Getenv("MAINPID")
			if text == "" { // The process has exited by itself.
				return nil
			}
			pid, err := strconv.ParseInt(text, 10, 32)
			if err != nil || pid <= 0 {
				return fmt.Errorf("MAINPID is %q: expected a process ID", text)
			}
			return service.InterruptUnlessRestarting(command.Context(), arguments[0], int32(pid))
		},
	}
}
