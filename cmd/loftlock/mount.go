package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs"
)

const (
	interimFlag          = "interim"
	refuseLocalLocksFlag = "refuse-local-locks"
	pageGuardCommandName = "page-guard"
	// keepLocalLocksVariable turns that flag's default off, so that tests attach no program to the machine's kernel.
	keepLocalLocksVariable = "LOFTLOCK_KEEP_LOCAL_LOCKS"
)

func init() { commandConstructors = append(commandConstructors, newMountCommand, newPageGuardCommand) }

func newMountCommand() *cobra.Command {
	var options lockfs.Options
	var interimTimeout time.Duration
	command := &cobra.Command{
		Use:   "mount [flags] SOURCE MOUNTPOINT",
		Short: "Mount a shared directory so that unmodified programs take locks",
		Long: `Serve the shared directory SOURCE at MOUNTPOINT through FUSE, and take the meta, write
and open locks for every access. flock(2) and fcntl(2) locks work across nodes.

The command stays in the foreground, prints a line that starts with "ready", and
unmounts on SIGINT or SIGTERM. If the locks are lost it exits with status 1, and
MOUNTPOINT fails every access until it is mounted again or unmounted.

If another process serves MOUNTPOINT, this one replaces it, and all open files and
locks stay valid. On SIGHUP it exits, and a background process serves until then.`,
		Example: "  loftlock mount --allow-other --lockspace shows /san/shows /shows",
		Args:    requireArguments("SOURCE", "MOUNTPOINT"),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT)
			defer stop()
			options.RestartSignals = notifyOfSignal(syscall.SIGHUP)
			startDirectory := pinWorkingDirectory()
			options.NewInterimCommand = func(timeout time.Duration) *exec.Cmd { return newInterimCommand(startDirectory, timeout) }
			options.DumpSignals = notifyOfSignal(syscall.SIGUSR1)
			if options.IsInterim = command.Flags().Changed(interimFlag); options.IsInterim {
				ctx, stop = prepareInterimProcess(ctx, interimTimeout)
				defer stop()
			} else {
				options.TerminationSignals = notifyOfSignal(syscall.SIGTERM)
			}
			options.NewGuardCommand = func(mountpoint string) *exec.Cmd {
				return &exec.Cmd{Path: "/proc/self/exe", Args: []string{"loftlock", pageGuardCommandName, mountpoint}}
			}
			options.ExpectsLockFilter = command.Flags().Changed(refuseLocalLocksFlag)
			options.Source, options.Mountpoint = arguments[0], arguments[1]
			options.OnReady = func() {
				fmt.Fprintf(command.OutOrStdout(), "ready: %q is mounted on %q\n", arguments[0], arguments[1])
			}
			options.OnWarning = func(message string) { command.PrintErrln("loftlock:", message) }
			return lockfs.Serve(ctx, options)
		},
	}
	addSocketFlag(command, &options.SocketPath)
	set := command.Flags()
	set.StringVar(&options.Lockspace, "lockspace", lockfs.DefaultLockspace,
		"`NAME` of the lockspace: the same on every node, and one per shared file system")
	set.BoolVar(&options.AllowOther, "allow-other", false, "let every user access the mount; needs root")
	set.IntVar(&options.MaxCachedFiles, "max-cached-files", lockfs.DefaultMaxCachedFiles,
		"`COUNT` of idle files and directories that keep their locks")
	options.MemoryLimit = lockfs.DefaultMemoryLimit
	set.Var(&options.MemoryLimit, "memory-limit", "`SIZE` of this process's memory, at which it evicts idle files and directories")
	set.BoolVar(&options.AssumeCoherent, "assume-coherent", false,
		"declare that SOURCE shows each node's changes to all others at once, with the same inode numbers")
	// Cold reads get several times faster, and a crash of the mount loses no store to a mapping. It is off because a mount that
	// cannot use it, on an older kernel or by a user, must then be refused. Turn it on if all nodes can (journal/mount-passthrough.md).
	set.BoolVar(&options.Passthrough, "passthrough", false,
		"serve reads and mappings from the cache of SOURCE; the same on every node; needs root, Linux 6.9 and agent fencing")
	set.BoolVar(&options.RefuseLocalLocks, refuseLocalLocksFlag, os.Getenv(keepLocalLocksVariable) == "",
		"refuse locks on directories and FIFOs, and file leases, which other nodes would not see; needs root and the BPF security module")
	set.StringVar(&options.MountpointLink, "mountpoint-link", "", "`PATH` of the mount helper's descriptor of MOUNTPOINT")
	set.Lookup("mountpoint-link").Hidden = true
	set.DurationVar(&interimTimeout, interimFlag, 0, "serve another process's mount for `DURATION`, or with 0 without limit")
	set.Lookup(interimFlag).Hidden = true
	return command
}

func newPageGuardCommand() *cobra.Command {
	return &cobra.Command{
		Use:    pageGuardCommandName + " MOUNTPOINT",
		Short:  "Drop the cached pages of the parent, a mount, if it is frozen when its lease ends",
		Hidden: true,
		Args:   requireArguments("MOUNTPOINT"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			_ = os.WriteFile("/proc/self/comm", []byte(pageGuardCommandName), 0) // ps would show "exe".
			signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)       // It ends with the mount.
			return lockfs.GuardPages(arguments[0])
		},
	}
}

func notifyOfSignal(number syscall.Signal) <-chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, number)
	return signals
}

// newInterimCommand runs the executable of this process, even if an upgrade has replaced it.
func newInterimCommand(directory string, timeout time.Duration) *exec.Cmd {
	index := slices.Index(os.Args[1:], "mount") + 2
	return &exec.Cmd{
		Path: "/proc/self/exe", Args: slices.Concat(os.Args[:index], []string{fmt.Sprintf("--%s=%v", interimFlag, timeout)}, os.Args[index:]),
		Dir: directory, Env: os.Environ(), // Without Env, PWD would be directory.
		Stderr: os.Stderr, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
}

// pinWorkingDirectory returns a path of the working directory for a child process, or "" if it may not be searched. The
// mount's threads can have other working directories, and a child would inherit that of the thread that starts it.
func pinWorkingDirectory() string {
	descriptor, err := unix.Open(".", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	return fmt.Sprint("/proc/self/fd/", descriptor)
}

// prepareInterimProcess returns a context that also ends on SIGTERM, and after timeout unless that is zero.
func prepareInterimProcess(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	_ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) // ps would show "exe".
	signal.Ignore(syscall.SIGPIPE)                                            // The reader of the predecessor's output may exit.
	ctx, stop := signal.NotifyContext(parent, syscall.SIGTERM)
	if timeout > 0 {
		time.AfterFunc(timeout, stop)
	}
	return ctx, stop
}
