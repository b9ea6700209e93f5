package main

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
)

// setFlags are the flags with which `run` locks several names.
type setFlags struct {
	lockrun.SetOptions
	frames []string
}

func (f *setFlags) define(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&f.ReadNames, "read", nil, "lock `PATH` in PR as part of a set, all or none; may be repeated")
	flags.StringArrayVar(&f.WriteNames, "write", nil, "the same as --read for `PATH` in EX")
	flags.StringArrayVar(&f.ListFiles, "from-file", nil, "add each line of `FILE` to the set, in --mode; - is standard input")
	flags.StringArrayVar(&f.frames, "frames", nil, "replace #### in PATH by each frame of `LIST`, such as 1001-1100,1200-1300x2; may be repeated")
}

func isSetRequested(command *cobra.Command) bool {
	return slices.ContainsFunc([]string{"read", "write", "from-file", "frames"}, command.Flags().Changed)
}

// parseArguments sets the names and the command. arguments follows the first flags, and if one of those is a set's,
// it starts with NAME only if "--" follows that.
func (f *runFlags) parseArguments(command *cobra.Command, arguments []string) (err error) {
	options, name := &f.options, "set"
	switch hasName := !isSetRequested(command) || command.ArgsLenAtDash() != 0 && len(arguments) > 1 && arguments[1] == "--"; {
	case hasName && len(arguments) == 0:
		return errors.New("NAME is missing; usage: " + command.UseLine())
	case hasName:
		name, f.members.Names, arguments = arguments[0], arguments[:1], arguments[1:]
	case len(arguments) > 0 && command.Flags().Changed("command"):
		return errors.New("-c and COMMAND are incompatible")
	default:
		arguments = append([]string{"--"}, arguments...)
	}
	if options.Command, err = f.parseCommand(command, name, arguments); err != nil {
		return err
	}
	if options.Resource, err = f.resource.parseResource(name); err != nil || !isSetRequested(command) {
		return err
	}
	if options.Set = &f.members.SetOptions; command.Flags().Changed("frames") {
		options.Set.Frames, err = lockrun.ParseFrames(strings.Join(f.members.frames, ","))
	}
	return err
}
