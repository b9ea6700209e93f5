package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// listingFlags are the flags with which `locks` lists many resources.
type listingFlags struct {
	command         *cobra.Command
	node, directory string
	filter          loftlock.LockFilter
	// mountDirectory is the resolved directory, if that is on a mount.
	mountDirectory string
}

func addListingFlags(command *cobra.Command) *listingFlags {
	f, flags := &listingFlags{command: command}, command.Flags()
	flags.StringVar(&f.node, "node", "", "list the locks of the clients of `NODE`, a number or a name")
	flags.Int32Var(&f.filter.PID, "pid", 0, "list the locks of the processes with this `PID`")
	flags.StringVar(&f.directory, "directory", "", "list the locks on the names below `DIRECTORY`")
	flags.BoolVar(&f.filter.WaitingOnly, "waiting", false, "list the waiting requests, the longest wait first")
	flags.BoolVar(&f.filter.WithBlockers, "blockers", false, "like --waiting, with the holders that block each request")
	flags.IntVar(&f.filter.Limit, "limit", wire.DefaultListedCount, "list at most `COUNT` locks")
	return f
}

func (f *listingFlags) isListing() bool {
	return slices.ContainsFunc([]string{"node", "pid", "directory", "waiting", "blockers", "limit"}, f.command.Flags().Changed)
}

func (f *listingFlags) checkArguments(command *cobra.Command, arguments []string) error {
	switch isSet := command.Flags().Changed; {
	case !f.isListing():
		return requireArguments("NAME")(command, arguments)
	case len(arguments) > 0:
		return fmt.Errorf("NAME %q cannot be combined with --node, --pid, --directory, --waiting, --blockers or --limit",
			arguments[0])
	case isSet("pid") && f.filter.PID <= 0:
		return fmt.Errorf("--pid is %d: expected a positive number", f.filter.PID)
	case f.filter.Limit < 1 || f.filter.Limit > wire.MaxListedCount:
		return fmt.Errorf("--limit is %d: expected 1 to %d", f.filter.Limit, wire.MaxListedCount)
	case isSet("directory") && f.directory == "":
		return errors.New("--directory is empty")
	}
	return nil
}

// resolveDirectory returns the prefixes that the names of the files in f.directory can have.
func (f *listingFlags) resolveDirectory(ctx context.Context) (directories []string, err error) {
	resolution, err := pathlock.Inspect(ctx, loftlock.File{Lockspace: f.filter.Lockspace, Path: f.directory})
	if err != nil {
		// err is not wrapped, because a timeout here is not the daemon's.
		return nil, errors.New(err.Error() + "; to list names that are not files, use --exact")
	}
	if resolution.IsOnMount() {
		f.mountDirectory = resolution.Path
	}
	for _, name := range resolution.Names {
		directories = append(directories, name.Name)
	}
	return directories, nil
}

// completeFilter adds the flags that need parsing or a lookup to f.filter.
func (f *listingFlags) completeFilter(
	ctx context.Context, client *loftlock.Client, selection *resourceFlags, isExact bool,
) (err error) {
	isSet := f.command.Flags().Changed
	f.filter.WaitingOnly = f.filter.WaitingOnly || f.filter.WithBlockers
	if isSet("lockspace") {
		f.filter.Lockspace = cmp.Or(selection.lockspace, resource.DefaultLockspace)
	}
	if isSet("kind") {
		kind, err := loftlock.ParseKind(selection.kind)
		if err != nil {
			return err
		}
		f.filter.Kind = &kind
	}
	if isSet("directory") && isExact {
		f.filter.Directories = []string{f.directory}
	} else if isSet("directory") {
		f.filter.Directories, err = f.resolveDirectory(ctx)
	}
	if isSet("node") && err == nil {
		f.filter.Node, err = resolveNode(ctx, client, f.node)
	}
	return err
}

// addAdvisoryLocks merges the advisory locks below f.mountDirectory into listing.
func (f *listingFlags) addAdvisoryLocks(ctx context.Context, client *loftlock.Client, listing *loftlock.LockListing) error {
	added, err := lockfs.ListAdvisoryLocks(ctx, client, f.filter, f.mountDirectory)
	locks := append(listing.Locks, added.Locks...) //nolint:gocritic // A part of it replaces listing.Locks.
	slices.SortStableFunc(locks, func(first, second loftlock.ListedLock) int {
		switch {
		case first.IsWaiting == second.IsWaiting:
			return cmp.Compare(second.AgeSeconds, first.AgeSeconds)
		case first.IsWaiting:
			return -1
		}
		return 1
	})
	listing.Locks = locks[:min(len(locks), f.filter.Limit)]
	listing.OmittedCount += len(locks) - len(listing.Locks)
	for _, silent := range added.SilentNodes {
		if !slices.ContainsFunc(listing.SilentNodes, func(other loftlock.SilentNode) bool { return other.Node == silent.Node }) {
			listing.SilentNodes = append(listing.SilentNodes, silent)
		}
	}
	return err
}

// printListing prints what the nodes have answered, and then fails if one has not.
func (f *listingFlags) printListing(ctx context.Context, client *loftlock.Client, isJSON bool) error {
	listing, err := client.ListLocks(ctx, f.filter)
	var searchErr error
	if err == nil && f.mountDirectory != "" {
		searchErr = f.addAdvisoryLocks(ctx, client, &listing)
	}
	switch {
	case err != nil:
	case isJSON:
		err = writeIndentedJSON(f.command.OutOrStdout(), listing)
	default:
		_, err = io.WriteString(f.command.OutOrStdout(), report.FormatListing(listing))
	}
	if searchErr != nil { // It is not wrapped, because a timeout here is not the daemon's.
		err = errors.Join(err, errors.New("advisory locks of the mount may be missing: "+report.Escape(searchErr.Error())))
	}
	for _, silent := range listing.SilentNodes {
		err = errors.Join(err, fmt.Errorf("the locks of node %d (%s) are missing: %s",
			silent.Node, report.Escape(silent.Host), report.Escape(silent.Error)))
	}
	return err
}
