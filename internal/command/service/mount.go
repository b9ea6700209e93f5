package service

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

const (
	// mountTimeout bounds the delay of a boot by a node that cannot join.
	mountTimeout = 20 * time.Second
	// maxMessageBytes bounds the output of a failed mount that an error quotes.
	maxMessageBytes = 4096
	// systemdDirectory exists if systemd is the init process; see sd_booted(3).
	systemdDirectory = "/run/systemd/system"
)

// impliedOptions are meant for mount(8) and systemd, always hold, or are left to the source's own mount.
var impliedOptions = []string{
	"", "_netdev", "async", "auto", "comment", "defaults", "exec", "noatime", "noauto", "nodev", "nodiratime",
	"nofail", "nosuid", "nouser", "relatime", "rw",
}

// Mount is one call of the mount helper.
type Mount struct {
	// Source and Mountpoint are absolute paths.
	Source, Mountpoint string
	// Options holds the entries of the fourth field of fstab.
	Options []string
	// isAutomount makes Start return once the mount is in the mount table.
	isAutomount bool
}

// buildArguments returns the arguments of `loftlock mount`, whose flags are in flags. Option a_b=c is --a-b=c.
func (m Mount) buildArguments(flags *pflag.FlagSet) ([]string, error) {
	arguments := []string{"mount"}
	for _, option := range m.Options {
		name, _, _ := strings.Cut(option, "=")
		if slices.Contains(impliedOptions, name) || strings.HasPrefix(strings.ToLower(name), "x-") {
			continue
		}
		flagName := strings.ReplaceAll(name, "_", "-")
		if flag := flags.Lookup(flagName); flag == nil || flag.Hidden {
			return nil, fmt.Errorf("mount option %q is not supported: expected a flag of `loftlock mount`", name)
		}
		argument := "--" + flagName + option[len(name):]
		if err := flags.Parse([]string{argument}); err != nil {
			return nil, fmt.Errorf("mount option %q: %w", name, err)
		}
		arguments = append(arguments, argument)
	}
	return append(arguments, m.Source, m.Mountpoint), nil
}

// Start runs `loftlock mount` in the background, and returns once the mountpoint is served.
func (m Mount) Start(ctx context.Context, flags *pflag.FlagSet) error {
	arguments, err := m.buildArguments(flags)
	if err != nil {
		return err
	}
	if m.isServed(ctx) {
		// `mount -a` does not recognize a mount with --allow-other, whose root in the mount table is a subdirectory.
		if m.isListed(ctx, "--fstab", "--source", m.Source) && m.isListed(ctx, "--source", m.Source) {
			return nil
		}
		return fmt.Errorf("%q is already mounted", m.Mountpoint)
	}
	if m.isListed(ctx, "--fstab") && !m.isListed(ctx, "--fstab", "--options=_netdev") {
		return fmt.Errorf("the fstab entry of %q lacks _netdev, without which a boot would fail", m.Mountpoint)
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	// Until this process has exited, autofs blocks each lookup of the mountpoint by another process group. So the mount
	// gets a path that needs none, and can serve only afterwards.
	directory, err := os.OpenFile(m.Mountpoint, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	var statistics unix.Statfs_t
	if unix.Fstatfs(int(directory.Fd()), &statistics) == nil && statistics.Type == unix.AUTOFS_SUPER_MAGIC {
		m.isAutomount = true
		arguments = append(arguments, fmt.Sprintf("--mountpoint-link=/proc/%d/fd/%d", os.Getpid(), directory.Fd()))
	}
	if _, err := os.Stat(systemdDirectory); err != nil {
		return m.startProcess(ctx, program, arguments)
	}
	return m.startService(ctx, program, slices.Insert(arguments, 1, "--refuse-local-locks")) // An option may override it.
}

func (m Mount) isListed(ctx context.Context, filters ...string) bool {
	_, err := runProgram(ctx, "findmnt", append(filters, "--types=fuse.loftlock", "--mountpoint", m.Mountpoint)...)
	return err == nil
}

// isServed is false for a mount whose process has exited, which stays in the mount table.
func (m Mount) isServed(ctx context.Context) bool {
	var statistics syscall.Statfs_t
	return m.isListed(ctx) && syscall.Statfs(m.Mountpoint, &statistics) == nil
}

// startService runs the mount as a transient service, which mounts again after a drain, a loss of the locks or a late
// join. It does not depend on the daemon's unit, which would undo a drain, and restart the mount with the daemon.
func (m Mount) startService(ctx context.Context, program string, arguments []string) error {
	instance, err := runProgram(ctx, "systemd-escape", "--path", m.Mountpoint)
	if err != nil {
		return err
	}
	unit := "loftlock-mount-" + instance + ".service"
	if err := removeService(ctx, unit); err != nil {
		return err
	}
	shutdownUnit := strconv.Quote(shutdownUnitPrefix + "@" + instance + ".service")
	runArguments := []string{
		"--quiet", "--collect", "--unit=" + unit, "--description=Loftlock mount on " + m.Mountpoint,
		// That unit follows the daemon's. With a direct order, a restart of both would start the daemon only after the
		// mount's handover, which needs the daemon.
		"--property=After=" + shutdownUnitPrefix + ".service",
		"--property=Wants=" + shutdownUnit, "--property=Before=" + shutdownUnit,
		"--property=RequiresMountsFor=" + strconv.Quote(m.Source),
		"--property=Restart=on-failure", "--property=RestartSec=2s", "--property=StartLimitIntervalSec=0",
		// A drain and umount both end the mount with status 0.
		// Only a drain leaves it in the mount table, and needs a restart.
		"--setenv=MOUNTPOINT=" + m.Mountpoint,
		`--property=ExecStopPost=sh -c '! findmnt -C --types=fuse.loftlock --mountpoint "$$MOUNTPOINT" >/dev/null'`,
		// The mount's watchdog must outlive it, and so must the interim process of a restart.
		"--property=KillMode=process", "--property=KillSignal=SIGHUP",
		"--setenv=PROGRAM=" + program, "--setenv=UNIT=" + unit, `--property=ExecStop=-sh -c 'exec "$$PROGRAM" stop-helper "$$UNIT"'`,
		// After a failed handover, the process serves until the next one has taken the mount over.
		"--property=SendSIGKILL=no",
		// Other nodes wait for the locks that the mount caches.
		"--property=Nice=-10", "--property=OOMScoreAdjust=-900",
		"--", program,
	}
	for _, argument := range arguments {
		runArguments = append(runArguments, strings.ReplaceAll(argument, "$", "$$"))
	}
	if _, err := runProgram(ctx, "systemd-run", runArguments...); err != nil {
		return err
	}
	if err := m.waitUntilServed(ctx); err != nil {
		message, _ := runProgram(ctx, "journalctl", "--boot", "--lines=1", "--output=cat", "_SYSTEMD_UNIT="+unit)
		return fmt.Errorf("%w; %s keeps trying, and its last message is %q", err, unit, message)
	}
	return nil
}

// removeService stops an earlier call's service, which stays loaded until its watchdog has exited.
func removeService(ctx context.Context, unit string) error {
	_, _ = runProgram(ctx, "systemctl", "stop", unit) // It fails if there is none.
	cause := fmt.Errorf("%s is still loaded after %v", unit, mountTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, mountTimeout, cause)
	defer cancel()
	return waitUntil(ctx, func() bool {
		state, _ := runProgram(ctx, "systemctl", "show", "--property=LoadState", "--value", unit)
		return state == "not-found"
	})
}

// startProcess runs the mount without a supervisor.
func (m Mount) startProcess(ctx context.Context, program string, arguments []string) error {
	// Unlike a pipe, a file accepts the mount's output after this process has exited.
	messages, err := os.CreateTemp("", "loftlock-mount")
	if err != nil {
		return err
	}
	defer messages.Close()
	command := exec.CommandContext(context.WithoutCancel(ctx), program, arguments...)
	command.Dir, command.Stderr, command.SysProcAttr = "/", messages, &syscall.SysProcAttr{Setsid: true}
	if err := errors.Join(os.Remove(messages.Name()), command.Start()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(fmt.Errorf("`loftlock mount` has ended: %w", command.Wait())) }()
	if err := m.waitUntilServed(ctx); err != nil {
		_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
		message, _ := io.ReadAll(io.NewSectionReader(messages, 0, maxMessageBytes))
		return fmt.Errorf("%w: %q", err, strings.TrimSpace(string(message)))
	}
	return nil
}

func (m Mount) waitUntilServed(ctx context.Context) error {
	cause := fmt.Errorf("%q is not mounted after %v", m.Mountpoint, mountTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, mountTimeout, cause)
	defer cancel()
	if m.isAutomount {
		return waitUntil(ctx, func() bool { return m.isListed(ctx) })
	}
	return waitUntil(ctx, func() bool { return m.isServed(ctx) })
}
