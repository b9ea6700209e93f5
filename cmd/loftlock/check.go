//go:build !packaged

package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

func init() { commandConstructors = append(commandConstructors, newCheckCommand) }

func newCheckCommand() *cobra.Command {
	var isJSON bool
	var tracedResource uint64
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history against the seven promises",
		Long: "Check the session and event files in and below the directory HISTORY, as written by\n" +
			"`bench --output`. The exit status is 1 on a violation and 2 if the history is unreadable.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("trace") {
				return history.WriteTrace(command.OutOrStdout(), arguments[0], tracedResource)
			}
			report, err := history.Check(command.Context(), arguments[0])
			if err != nil {
				return &exitError{code: 2, cause: err}
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(command.OutOrStdout())
			}
			if err == nil && report.ViolationCount > 0 {
				err = fmt.Errorf("the history has %s", report.DescribeViolations())
			}
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as JSON")
	command.Flags().Uint64Var(&tracedResource, "trace", 0,
		"instead of checking, print all records of the resource with this `number`")
	return command
}
