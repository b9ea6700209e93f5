package registry

import (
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
