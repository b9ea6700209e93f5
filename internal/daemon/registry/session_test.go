package registry

import (
	"slices"
	"testing"
)

func TestSessionsAreInheritedWithTheirTokensUntilTheyAreRemoved(t *testing.T) {
	directory := t.TempDir()
	process, _ := startProcess(t)
	first := openRegistry(t, directory, 10)
	// A record without a token has the bytes that release a0055ae writes.
	expected := []Session{{Process: process, Incarnation: 10, Token: first.NewToken()}, {Process: process, Incarnation: 10, Token: 0}, {Process: process, Incarnation: 10, Token: first.NewToken()}}
	for _, session := range expected {
		if _, err := first.Add(process, session.Token); err != nil {
			t.Fatal(err)
		}
	}
	openRegistry(t, directory, 20) // It exits before it joins.
	third := openRegistry(t, directory, 30)
	if sessions := third.ListInheritedSessions(); !slices.Equal(sessions, expected) {
		t.Fatalf("ListInheritedSessions = %v, expected %v", sessions, expected)
	}
	if replaceable := third.ListReplaceableIncarnations(); !slices.Equal(replaceable, []uint64{20, 10}) {
		t.Fatalf("ListReplaceableIncarnations = %v, expected [20 10]", replaceable)
	}
	if err := third.RemoveInherited(10); err != nil {
		t.Fatal(err)
	}
	if clients := slices.Concat(third.ListInheritedClients(), openRegistry(t, directory, 40).ListInheritedClients()); len(clients) > 0 {
		t.Fatalf("the inherited clients are %v after their removal", clients)
	}
}

func TestExitedMountPreventsSuccessionUntilItIsRemoved(t *testing.T) {
	directory := t.TempDir()
	process, kill := startProcess(t)
	first := openRegistry(t, directory, 10)
	expected := Session{Process: process, Incarnation: 10, Token: first.NewToken(), IsMount: true}
	if _, err := first.AddMount(process, expected.Token); err != nil {
		t.Fatal(err)
	}
	kill()
	openRegistry(t, directory, 20) // It exits before it joins.
	third := openRegistry(t, directory, 30)
	if sessions := third.ListInheritedSessions(); !slices.Equal(sessions, []Session{expected}) {
		t.Fatalf("ListInheritedSessions = %v, expected %v", sessions, expected)
	}
	if replaceable := third.ListReplaceableIncarnations(); len(replaceable) > 0 {
		t.Fatalf("ListReplaceableIncarnations = %v, expected none", replaceable)
	}
	if err := third.RemoveExitedMounts(); err != nil {
		t.Fatal(err)
	}
	if openRegistry(t, directory, 40).HasExitedMount() {
		t.Fatal("HasExitedMount is true after RemoveExitedMounts")
	}
}
