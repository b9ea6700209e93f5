package main

import (
	"fmt"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs"
)

func init() { commandConstructors = append(commandConstructors, newMountCommand) }

func newMountCommand() *cobra.Command {
	var options lockfs.Options
	command := &cobra.Command{
		Use:   "mount [flags] SOURCE MOUNTPOINT",
		Short: "Mount a shared directory so that unmodified programs take locks",
		Long: `Serve the shared directory SOURCE at MOUNTPOINT through FUSE, and take the meta, write
and open locks for every access. flock(2) and fcntl(2) locks work across nodes.

The command stays in the foreground, prints a line that starts with "ready", and
unmounts on SIGINT or SIGTERM. If the locks are lost it exits with status 1, and
MOUNTPOINT fails every access until it is mounted again or unmounted.`,
		Example: "  loftlock mount --allow-other --lockspace shows /san/shows /shows",
		Args:    requireArguments("SOURCE", "MOUNTPOINT"),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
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
	set.BoolVar(&options.AssumeCoherent, "assume-coherent", false,
		"declare that SOURCE shows each node's changes to all others at once, with the same inode numbers")
	set.StringVar(&options.MountpointLink, "mountpoint-link", "", "`PATH` of the mount helper's descriptor of MOUNTPOINT")
	set.Lookup("mountpoint-link").Hidden = true
	return command
}
