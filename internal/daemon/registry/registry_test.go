package registry

import (
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// startProcess returns a running process, and a function that makes it a zombie.
func startProcess(t *testing.T) (process Process, kill func()) {
	t.Helper()
	command := exec.Command("sleep", "60")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	process, _ = IdentifyProcess(int32(command.Process.Pid))
	return process, func() {
		_ = command.Process.Kill()
		if err := unix.Waitid(unix.P_PID, command.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil); err != nil {
			t.Fatal(err)
		}
	}
}

func openRegistry(t *testing.T, directory string, incarnation uint64, clients ...Process) *Registry {
	t.Helper()
	registry, err := Open(directory, incarnation)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = registry.Close() })
	for _, client := range clients {
		if _, err := registry.Add(client, 0); err != nil {
			t.Fatal(err)
		}
	}
	return registry
}

func checkStopped(t *testing.T, registry *Registry, expected ...uint64) {
	t.Helper()
	if actual := registry.ListStoppedIncarnations(); !slices.Equal(actual, expected) {
		t.Fatalf("stopped incarnations = %v; expected %v", actual, expected)
	}
}

func TestRunningClientPreventsTheProofAcrossRestarts(t *testing.T) {
	directory := t.TempDir()
	holder, kill := startProcess(t)
	checkStopped(t, openRegistry(t, directory, 10, holder, holder))
	checkStopped(t, openRegistry(t, directory, 20))
	current, _ := startProcess(t)
	third := openRegistry(t, directory, 30, current)
	checkStopped(t, third)

	snapshot, err := Read(directory)
	if err != nil || snapshot.Incarnation != 30 || int(snapshot.Daemon.PID) != os.Getpid() ||
		!slices.Equal(snapshot.InheritedClients, []Process{holder}) || !slices.Equal(snapshot.Clients, []Process{current}) {
		t.Fatalf("Read = %+v, %v", snapshot, err)
	}
	kill()
	checkStopped(t, third, 20, 10)
}

func TestRemovedRecordsAndReusedPIDsDoNotCount(t *testing.T) {
	directory := t.TempDir()
	process, _ := startProcess(t)
	first := openRegistry(t, directory, 10, Process{PID: process.PID, StartTicks: process.StartTicks - 1})
	slot, err := first.Add(process, 0)
	if err != nil || first.Remove(slot) != nil {
		t.Fatal("cannot add and remove a record", err)
	}
	checkStopped(t, openRegistry(t, directory, 20), 10)
}

func TestOnlyARebootProvesThatAnUnknownClientIsGone(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*header)
		expected []uint64
	}{
		"same boot":       {func(*header) {}, nil},
		"reboot":          {func(h *header) { h.Host.BootID[0]++ }, []uint64{10}},
		"other machine":   {func(h *header) { h.Host.BootID[0]++; h.Host.MachineID[0]++ }, nil},
		"other namespace": {func(h *header) { h.Host.PIDNamespace[5]++ }, nil},
		"other format":    {func(h *header) { h.Host.BootID[0]++; h.Version++ }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			unknown, _ := IdentifyProcess(0)
			changeHeader(t, directory, openRegistry(t, directory, 10, unknown), test.change)
			checkStopped(t, openRegistry(t, directory, 20), test.expected...)
		})
	}
}

func TestRestoredCopyProvesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*header)
		expected []uint64
	}{
		"original":          {func(*header) {}, []uint64{10}},
		"new file":          {func(h *header) { h.Inode++ }, nil},
		"copied over it":    {func(h *header) { h.WriteTime -= int64(2 * maxWriteDelay) }, nil},
		"copy of last boot": {func(h *header) { h.Inode++; h.Host.BootID[0]++ }, []uint64{10}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			changeHeader(t, directory, openRegistry(t, directory, 10), test.change)
			checkStopped(t, openRegistry(t, directory, 20), test.expected...)
		})
	}
}

func TestRebootProvesTheIncarnationsOfARestoredCopy(t *testing.T) {
	directory := t.TempDir()
	changeHeader(t, directory, openRegistry(t, directory, 10), func(h *header) { h.Inode++ })
	checkStopped(t, openRegistry(t, directory, 20))
	third := openRegistry(t, directory, 30)
	checkStopped(t, third, 20)
	changeHeader(t, directory, third, func(h *header) { h.Host.BootID[0]++ })
	checkStopped(t, openRegistry(t, directory, 40), 30, 20, 10)
}

func changeHeader(t *testing.T, directory string, registry *Registry, change func(*header)) {
	t.Helper()
	recorded, _, err := readFile(filepath.Join(directory, fileName))
	if err != nil {
		t.Fatal(err)
	}
	change(&recorded)
	content, _ := binary.Append(nil, binary.LittleEndian, &recorded)
	if _, err := registry.file.WriteAt(content, 0); err != nil {
		t.Fatal(err)
	}
}

func TestIncarnationOfAnEarlierBootIsNeverReplaceable(t *testing.T) {
	directory := t.TempDir()
	changeHeader(t, directory, openRegistry(t, directory, 10), func(h *header) { h.Host.BootID[0]++ })
	var expected []uint64
	for _, incarnation := range []uint64{20, 30, 40} {
		registry := openRegistry(t, directory, incarnation)
		if replaceable := registry.ListReplaceableIncarnations(); !slices.Equal(replaceable, expected) {
			t.Fatalf("replaceable incarnations = %v; expected %v", replaceable, expected)
		}
		checkStopped(t, registry, append(slices.Clone(expected), 10)...)
		expected = slices.Insert(expected, 0, incarnation)
	}
}
