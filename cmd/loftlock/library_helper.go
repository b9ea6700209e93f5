package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/command/libraryhelper"
)

func init() { commandConstructors = append(commandConstructors, newLibraryHelperCommand) }

func newLibraryHelperCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "library-helper VERSION PID PROC_NAME SOCKET",
		Short:  "Take the locks of process PID; the C library starts it",
		Hidden: true,
		Args:   requireArguments("VERSION", "PID", "PROC_NAME", "SOCKET"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			pid, err := strconv.Atoi(arguments[1])
			if err != nil || pid <= 0 {
				return fmt.Errorf("PID is %q: expected a process ID", arguments[1])
			}
			return libraryhelper.Run(libraryhelper.Options{Version: arguments[0], HostPID: pid, HostProcName: arguments[2], SocketPath: arguments[3]})
		},
	}
}
