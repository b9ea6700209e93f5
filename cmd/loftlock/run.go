package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func init() { commandConstructors = append(commandConstructors, newRunCommand) }

// runFlags holds the flags of `run` as they were typed.
type runFlags struct {
	options       lockrun.Options
	resource      *resourceFlags
	members       setFlags
	labels        []string
	mode          string
	timeout       string
	script        string
	isNonblocking bool
	isNoFork      bool
	isUnlock      bool
}

func newRunCommand() *cobra.Command {
	var flags runFlags
	command := &cobra.Command{
		Use:   "run [flags] NAME [--] COMMAND...",
		Short: "Hold a lock while a command runs",
		Long: `Lock the file NAME, run COMMAND with LOFTLOCK_SEQUENCE set, and keep the lock until
COMMAND and all its descendants have exited. They are stopped while the node is
suspended, and killed if the lock is lost. Every spelling of a file is one lock. The
file need not exist, and is not created.

With --read, --write or --from-file, lock up to 100,000 files, all or none. NAME is
then optional.

The exit status is that of COMMAND, 128+N if signal N ended it, or:
  1  conflict or timeout (see -E)   69  COMMAND cannot be executed
  64 usage error                    71  system error
  65 the request failed             74  the storage failed
  66 no daemon at the socket        75  memory refusal under -n
                                    76  the lock was lost, or its path changed`,
		Example: "  loftlock run --read a.usd --write 'beauty.####.exr' --frames 1001-3000 -- render\n" +
			"  loftlock run /shots/010/comp.nk -- nuke -x /shots/010/comp.nk\n" +
			"  loftlock run --tree --enforce /shows/harbor/sq01 -- ./archive sq01\n" +
			"  loftlock run -s -w 2.5 /assets/tree.usd -c 'usdcat /assets/tree.usd | wc -l'",
		Version: formatVersion(),
		RunE: func(command *cobra.Command, arguments []string) error {
			err := flags.parseOptions(command, arguments)
			if command.Flags().Changed("help") { // after NAME
				return command.Help()
			}
			if err != nil {
				return &exitError{code: lockrun.ExitUsage, cause: err}
			}
			if code, err := lockrun.Run(flags.options); code != 0 {
				return &exitError{code: code, cause: err}
			}
			return nil
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		return &exitError{code: lockrun.ExitUsage, cause: err}
	})
	addSocketFlag(command, &flags.options.SocketPath)
	flags.resource = addResourceFlags(command, true)
	set := command.Flags()
	set.SetInterspersed(false)
	addExactFlag(command, &flags.options.IsExact)
	flags.members.define(command)
	set.StringArrayVar(&flags.labels, "label", nil, "show `KEY=VALUE` beside the lock in listings; may be repeated")
	set.StringVar(&flags.mode, "mode", "EX", "lock `MODE`: NL, CR, CW, PR, PW or EX")
	addFlagCompletions(command, "mode", "NL", "CR", "CW", "PR", "PW", "EX")
	// As in flock(1), the last of the flags that set the mode wins.
	set.VarPF(&modeAlias{&flags.mode, "PR"}, "shared", "s", "same as --mode PR").NoOptDefVal = "true"
	set.VarPF(&modeAlias{&flags.mode, "EX"}, "exclusive", "x", "same as --mode EX").NoOptDefVal = "true"
	set.BoolVar(&flags.options.Scope.Tree, "tree", false, "also conflict with the path locks below the directory")
	set.BoolVar(&flags.options.Scope.Enforce, "enforce", false, "also make the other programs that use it on a Loftlock mount wait")
	set.BoolVarP(&flags.isNonblocking, "nonblock", "n", false, "fail instead of waiting")
	set.StringVarP(&flags.timeout, "timeout", "w", "",
		"fail after `SECONDS`, which may be fractional or have a unit; 0 is -n")
	set.StringVar(&flags.timeout, "wait", "", "same as --timeout `SECONDS`")
	set.IntVarP(&flags.options.ConflictExitCode, "conflict-exit-code", "E", 1,
		"exit `CODE` after a conflict or timeout")
	set.StringVarP(&flags.script, "command", "c", "", "run `STRING` with $SHELL -c instead of COMMAND")
	set.BoolVarP(&flags.options.ReleasesOnExit, "close", "o", false,
		"release the lock when COMMAND exits, even if descendants remain")
	set.BoolVar(&flags.options.IsVerbose, "verbose", false, "report how long the lock took, or who holds it")
	set.BoolP("version", "V", false, "print the version")
	// These exist for scripts that were written for flock(1).
	set.VarPF(&modeAlias{&flags.mode, "EX"}, "e", "e", "").NoOptDefVal = "true"
	set.BoolVar(&flags.isNonblocking, "nb", false, "")
	set.BoolVar(&flags.isNonblocking, "nonblocking", false, "")
	set.BoolVarP(&flags.isNoFork, "no-fork", "F", false, "")
	set.BoolVarP(&flags.isUnlock, "unlock", "u", false, "")
	set.VisitAll(func(flag *pflag.Flag) { flag.Hidden = flag.Usage == "" })
	return command
}

// modeAlias is a flag without an argument that sets *target to mode.
type modeAlias struct {
	target *string
	mode   string
}

func (*modeAlias) String() string   { return "false" }
func (*modeAlias) Type() string     { return "bool" }
func (*modeAlias) IsBoolFlag() bool { return true }

func (a *modeAlias) Set(text string) error {
	isSet, err := strconv.ParseBool(text)
	if isSet {
		*a.target = a.mode
	}
	return err
}

// parseCommand returns COMMAND from the arguments after NAME, which may start with more flags.
func (f *runFlags) parseCommand(command *cobra.Command, name string, arguments []string) ([]string, error) {
	if err := command.Flags().Parse(arguments); err != nil {
		return nil, err
	}
	if len(arguments) > 0 { // Parse keeps its previous result if there are none.
		arguments = command.Flags().Args()
	}
	_, descriptorErr := strconv.Atoi(name)
	switch hasScript := command.Flags().Changed("command"); {
	case f.isUnlock:
		return nil, errors.New("-u is not supported: a lock lasts as long as its COMMAND")
	case f.isNoFork && f.options.ReleasesOnExit:
		return nil, errors.New("--no-fork and --close are incompatible")
	case hasScript && len(arguments) > 0:
		return nil, fmt.Errorf("-c needs NAME as the only argument, and there are %d", 1+len(arguments))
	case hasScript:
		return []string{cmp.Or(os.Getenv("SHELL"), "/bin/sh"), "-c", f.script}, nil
	case len(arguments) > 0:
		return arguments, nil
	case descriptorErr == nil:
		return nil, fmt.Errorf("cannot lock descriptor %s: only a COMMAND can be stopped when its lock is lost", name)
	}
	return nil, errors.New("COMMAND is missing; usage: " + command.UseLine())
}

// parseOptions completes f.options.
func (f *runFlags) parseOptions(command *cobra.Command, arguments []string) (err error) {
	options := &f.options
	if err := f.parseArguments(command, arguments); err != nil {
		return err
	}
	if options.Mode, err = loftlock.ParseMode(f.mode); err != nil {
		return err
	}
	if err := checkScope(options); err != nil {
		return err
	}
	if options.Labels, err = wire.ParseLabels("--label", f.labels); err != nil {
		return err
	}
	if code := options.ConflictExitCode; code < 0 || code > math.MaxUint8 {
		return fmt.Errorf("conflict exit code %d is outside 0 to 255", code)
	}
	options.Timeout = lockrun.NoTimeout
	if command.Flags().Changed("timeout") || command.Flags().Changed("wait") {
		options.Timeout, err = parseSeconds(f.timeout)
	}
	if f.isNonblocking {
		options.Timeout = 0
	}
	return err
}

func checkScope(options *lockrun.Options) error {
	switch {
	case !options.Scope.Tree && !options.Scope.Enforce:
	case options.IsExact:
		return errors.New("--tree and --enforce need a path, so they are incompatible with --exact")
	case options.Mode != loftlock.PR && options.Mode != loftlock.EX:
		return fmt.Errorf("--tree and --enforce need the mode PR or EX, and it is %v", options.Mode)
	}
	return nil
}

// parseSeconds accepts a number of seconds or a duration with a unit.
func parseSeconds(text string) (time.Duration, error) {
	withUnit := text
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		withUnit += "s"
	}
	duration, err := time.ParseDuration(withUnit)
	if err != nil || duration < 0 {
		return 0, fmt.Errorf(
			"invalid timeout %q: expected non-negative seconds such as 2.5, or a duration such as 90s", text)
	}
	return duration, nil
}
