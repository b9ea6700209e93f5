package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultServerCPUCount = 4
	defaultClientCPUCount = 8
)

// assignCPUs fills in the default CPU lists and moves this process to the clients' CPUs.
func assignCPUs(o *options) error {
	allowed, err := listAllowedCPUs(0)
	if err != nil {
		return err
	}
	serverCount := min(defaultServerCPUCount, max(1, len(allowed)/2))
	remaining := allowed[min(serverCount, len(allowed)-1):]
	o.ServerCPUs = cmp.Or(o.ServerCPUs, strings.Join(allowed[:serverCount], ","))
	o.ClientCPUs = cmp.Or(o.ClientCPUs, strings.Join(remaining[:min(defaultClientCPUCount, len(remaining))], ","))
	if err := setAllowedCPUs(os.Getpid(), o.ClientCPUs); err != nil {
		return fmt.Errorf("-client-cpus: %w", err)
	}
	runtime.SetDefaultGOMAXPROCS()
	return nil
}

func setAllowedCPUs(pid int, cpuList string) error {
	if output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", cpuList, strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset for CPUs %s: %w: %s", cpuList, err, output)
	}
	return nil
}

func listAllowedCPUs(pid int) ([]string, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &set); err != nil {
		return nil, fmt.Errorf("sched_getaffinity: %w", err)
	}
	var allowed []string
	for cpu := 0; len(allowed) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			allowed = append(allowed, strconv.Itoa(cpu))
		}
	}
	return allowed, nil
}

// getCPUTime returns the user and system time of process pid, or 0 if it has exited.
func getCPUTime(pid int) time.Duration {
	const schedulerClock = 2 // The clock ID is encoded as by clock_getcpuclockid(3).
	var reading unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading) != nil {
		return 0
	}
	return time.Duration(reading.Nano())
}

// getTreeCPUTime returns the CPU time of process pid and its running descendants.
func getTreeCPUTime(pid int, children map[int][]int) time.Duration {
	total := getCPUTime(pid)
	for _, child := range children[pid] {
		total += getTreeCPUTime(child, children)
	}
	return total
}

// listChildren returns the IDs of all processes by the ID of their parent. It does not
// read /proc/PID/task/TID/children, which exists only with CONFIG_PROC_CHILDREN.
func listChildren() map[int][]int {
	children := map[int][]int{}
	paths, _ := filepath.Glob("/proc/[0-9]*/stat") // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A process that has exited has none.
		var pid, parent int
		var state string
		_, pidErr := fmt.Sscan(string(content), &pid)
		// The fields follow the command name, which may itself contain parentheses.
		_, parentErr := fmt.Sscan(string(content[bytes.LastIndexByte(content, ')')+1:]), &state, &parent)
		if pidErr == nil && parentErr == nil {
			children[parent] = append(children[parent], pid)
		}
	}
	return children
}

// pinProcesses gives each process one of the CPUs that they share, if their numbers
// are equal. The processes stand for machines, which do not wait for each other's CPUs.
func pinProcesses(pids []int) error {
	if len(pids) == 0 {
		return nil
	}
	cpus, err := listAllowedCPUs(pids[0])
	if err != nil || len(cpus) != len(pids) {
		return err
	}
	for index, pid := range pids {
		if err := setAllowedCPUs(pid, cpus[index]); err != nil {
			return err
		}
	}
	return nil
}

// describeMachine returns the CPU model and the load average, as far as they can be read.
func describeMachine() string {
	cpuInfo, _ := os.ReadFile("/proc/cpuinfo")
	_, model, _ := strings.Cut(string(cpuInfo), "model name\t: ")
	model, _, _ = strings.Cut(model, "\n")
	loadAverages, _ := os.ReadFile("/proc/loadavg")
	load, _, _ := strings.Cut(string(loadAverages), " ")
	return fmt.Sprintf("%s, %d CPUs, load average %s at the start, %s", model, runtime.NumCPU(), load, runtime.Version())
}
