package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ErrNoCgroup means that this process cannot create memory cgroups.
var ErrNoCgroup = errors.New("a kernel memory limit needs root or a delegated cgroup")

// cgroupFiles names the files of the memory controller in one cgroup version.
type cgroupFiles struct {
	mountPoint, limit, swapLimit, peak, events string
	// isSwapLimitTotal is true if swapLimit counts memory plus swap.
	isSwapLimitTotal bool
}

var (
	version1Files = cgroupFiles{
		"/sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.memsw.limit_in_bytes", "memory.max_usage_in_bytes",
		"memory.oom_control", true,
	}
	version2Files = cgroupFiles{
		"/sys/fs/cgroup", "memory.max", "memory.swap.max", "memory.peak", "memory.events", false,
	}
)

// cgroup is one memory cgroup.
type cgroup struct {
	directory string
	files     *cgroupFiles
}

// KernelMemory is the kernel's account of one node, over all its incarnations.
type KernelMemory struct {
	LimitBytes int64
	// PeakBytes includes socket buffers and reclaimable page cache.
	PeakBytes    int64
	OOMKillCount int64
}

// GetKernelMemory reads the cgroup of node number. It needs Options.LimitMemory.
func (c *Cluster) GetKernelMemory(number int) (KernelMemory, error) {
	group := c.getNode(number).cgroup
	if group == nil {
		return KernelMemory{}, errors.New("the cluster was started without a kernel memory limit")
	}
	limitBytes, limitErr := group.readNumber(group.files.limit, "")
	peakBytes, peakErr := group.readNumber(group.files.peak, "")
	killCount, killErr := group.readNumber(group.files.events, "oom_kill ")
	return KernelMemory{limitBytes, peakBytes, killCount}, errors.Join(limitErr, peakErr, killErr)
}

// createCgroups gives each node a cgroup below the supervisor's own, whose
// limits therefore still apply.
func (c *Cluster) createCgroups() error {
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoCgroup, err)
	}
	parent := findMemoryCgroup(string(membership))
	if parent.files == &version2Files {
		if err := parent.enableMemoryController(); err != nil {
			return fmt.Errorf("%w: %w", ErrNoCgroup, err)
		}
	}
	for _, node := range c.nodes {
		directory, err := os.MkdirTemp(parent.directory, "loftlock-"+formatNodeName(node.number)+"-")
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoCgroup, err)
		}
		node.cgroup = &cgroup{directory, parent.files}
		c.cleanups = append(c.cleanups, node.cgroup.remove)
		if err := node.cgroup.setLimit(c.GetMemoryCap(node.number) + IdleDaemonBytes); err != nil {
			return fmt.Errorf("%w: %w", ErrNoCgroup, err)
		}
	}
	return nil
}

// supervisorCgroupName is the leaf into which a supervisor moves under version 2.
const supervisorCgroupName = "loftlock-supervisor"

// findMemoryCgroup returns the memory cgroup that membership, the content of
// /proc/PID/cgroup, names.
func findMemoryCgroup(membership string) *cgroup {
	group := &cgroup{version2Files.mountPoint, &version2Files}
	for line := range strings.Lines(membership) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		switch {
		case len(fields) < 3:
		case slices.Contains(strings.Split(fields[1], ","), "memory"):
			return &cgroup{filepath.Join(version1Files.mountPoint, fields[2]), &version1Files}
		case fields[0] == "0":
			group.directory = filepath.Join(version2Files.mountPoint,
				strings.TrimSuffix(fields[2], supervisorCgroupName))
		}
	}
	return group
}

// enableMemoryController enables the controller for the children of g. Version 2
// refuses that while g itself has a process, so the supervisor moves to a leaf.
func (g *cgroup) enableMemoryController() error {
	err := g.writeFile("cgroup.subtree_control", "+memory")
	if !errors.Is(err, unix.EBUSY) {
		return err
	}
	leaf := &cgroup{filepath.Join(g.directory, supervisorCgroupName), g.files}
	if err := os.MkdirAll(leaf.directory, 0o755); err != nil {
		return err
	}
	if err := leaf.addProcess(os.Getpid()); err != nil {
		return err
	}
	if err := g.writeFile("cgroup.subtree_control", "+memory"); err != nil {
		return errors.Join(err, g.addProcess(os.Getpid()), os.Remove(leaf.directory))
	}
	return nil
}

func (g *cgroup) setLimit(limitBytes int64) error {
	limit, swapLimit := strconv.FormatInt(limitBytes, 10), "0"
	if g.files.isSwapLimitTotal {
		swapLimit = limit
	}
	if err := g.writeFile(g.files.limit, limit); err != nil {
		return err
	}
	// The file is absent on a kernel without swap accounting.
	if err := g.writeFile(g.files.swapLimit, swapLimit); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// addProcess moves process pid into g. It does nothing if g is nil.
func (g *cgroup) addProcess(pid int) error {
	if g == nil {
		return nil
	}
	return g.writeFile("cgroup.procs", strconv.Itoa(pid))
}

// remove deletes g. It waits briefly for a child of the daemon, such as a fence agent.
func (g *cgroup) remove() error {
	deadline := time.Now().Add(stopTimeout)
	for {
		if err := os.Remove(g.directory); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(pollInterval)
	}
}

func (g *cgroup) writeFile(name, value string) error {
	file, err := os.OpenFile(filepath.Join(g.directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}

// readNumber returns the number on the first line of file name that starts with prefix.
func (g *cgroup) readNumber(name, prefix string) (int64, error) {
	path := filepath.Join(g.directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(content)) {
		if number, ok := strings.CutPrefix(line, prefix); ok {
			return strconv.ParseInt(strings.TrimSpace(number), 10, 64)
		}
	}
	return 0, fmt.Errorf("%s has no line that starts with %q", path, prefix)
}
