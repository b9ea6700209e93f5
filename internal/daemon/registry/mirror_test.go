package registry

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"
)

func TestMirrorOutlivesTheDataDirectory(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "socket")
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	startIncarnation := func(incarnation uint64, clients ...Process) *Registry {
		registry := openRegistry(t, t.TempDir(), incarnation)
		requireNoError(registry.OpenMirror(socketPath, func() error { return nil }))
		for _, client := range clients {
			_, err := registry.Add(client, 0)
			requireNoError(err)
		}
		return registry
	}
	checkSurvivors := func(registry *Registry, expectedPIDs []int32, expected ...uint64) {
		t.Helper()
		pids, incarnations := registry.ListSurvivingClients()
		if !slices.Equal(pids, expectedPIDs) || !slices.Equal(incarnations, expected) {
			t.Fatalf("ListSurvivingClients = %v, %v; expected %v, %v", pids, incarnations, expectedPIDs, expected)
		}
	}
	older, _ := startProcess(t)
	reconnected, kill := startProcess(t)
	startIncarnation(10, reconnected, older)
	second := startIncarnation(20, reconnected)
	slot, err := second.Add(older, 0)
	requireNoError(err)
	requireNoError(second.Remove(slot))
	startIncarnation(30)
	fourth := startIncarnation(40)
	checkSurvivors(fourth, []int32{older.PID, reconnected.PID}, 20, 30)
	kill()
	checkSurvivors(fourth, []int32{older.PID}, 10, 30, 20)
	requireNoError(RemoveMirror(socketPath))
	requireNoError(RemoveMirror(socketPath))
	checkSurvivors(startIncarnation(50), nil)
}

// Each join request makes these calls, while membership answers no message.
func TestJoinRequestDoesNotExamineEverySession(t *testing.T) {
	const sessionCount = 4096
	directory, socketPath := t.TempDir(), filepath.Join(t.TempDir(), "socket")
	process, _ := startProcess(t)
	first := openRegistry(t, directory, 10)
	err := first.OpenMirror(socketPath, nil)
	for index := 0; index < sessionCount && err == nil; index++ {
		_, err = first.Add(process, first.NewToken())
	}
	second := openRegistry(t, directory, 20)
	if err := cmp.Or(err, second.OpenMirror(socketPath, nil)); err != nil {
		t.Fatal(err)
	}
	allocationCount := testing.AllocsPerRun(1, func() {
		if pids, _ := second.ListSurvivingClients(); len(pids) != 1 || second.ListStoppedIncarnations() != nil ||
			len(second.ListReplaceableIncarnations()) != 1 {
			t.Fatal("the registry has missed the client")
		}
	})
	if allocationCount >= sessionCount { // Each read of /proc allocates.
		t.Fatalf("the calls made %v allocations for %d sessions", allocationCount, sessionCount)
	}
}
