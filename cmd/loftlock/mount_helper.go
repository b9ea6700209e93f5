package main

import (
	"errors"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/command/service"
)

// mountFailureExitCode is the "mount failure" of mount(8).
const mountFailureExitCode = 32

func init() { commandConstructors = append(commandConstructors, newMountHelperCommand) }

func newMountHelperCommand() *cobra.Command {
	var options string
	var isFake bool
	command := &cobra.Command{
		Use:    "mount-helper SOURCE MOUNTPOINT [-sfnv] [-o OPTIONS] [-t TYPE]",
		Short:  "Start `loftlock mount` in the background; mount(8) runs it for the type fuse.loftlock",
		Hidden: true,
		Args:   requireArguments("SOURCE", "MOUNTPOINT"),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, sourceError := filepath.Abs(arguments[0])
			mountpoint, err := filepath.Abs(arguments[1])
			err = errors.Join(sourceError, err)
			if err == nil && !isFake {
				mount := service.Mount{Source: source, Mountpoint: mountpoint, Options: strings.Split(options, ",")}
				err = mount.Start(command.Context(), newMountCommand().LocalFlags())
			}
			if err != nil {
				return &exitError{code: mountFailureExitCode, cause: err}
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVarP(&options, "options", "o", "", "comma-separated `OPTIONS`: the flags of `loftlock mount`")
	flags.BoolVarP(&isFake, "fake", "f", false, "do not mount")
	flags.BoolP("sloppy", "s", false, "ignored")
	flags.BoolP("no-mtab", "n", false, "ignored")
	flags.BoolP("verbose", "v", false, "ignored")
	flags.StringP("type", "t", "", "ignored")
	return command
}
