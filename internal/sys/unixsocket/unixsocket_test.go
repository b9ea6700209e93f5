package unixsocket

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

var ownerOnly = Permissions{Mode: 0o600, UserID: -1, GroupID: -1}

func TestListenOnLongPathReplacesOnlyAStaleSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), strings.Repeat("d", 150), "loftlock.sock")
	for range 2 {
		descriptor, err := Listen(path, ownerOnly)
		if err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("Stat = %v, %v; expected mode 0600", info, err)
		}
		if _, err := Listen(path, ownerOnly); err == nil || !strings.Contains(err.Error(), "another process listens") {
			t.Errorf("second Listen = %v", err)
		}
		_ = unix.Close(descriptor)
	}
	if _, err := Dial(t.Context(), path); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("Dial of a stale socket = %v; expected an error that names the path", err)
	}
}

func TestListenKeepsARegularFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Listen(path, ownerOnly); err == nil || !strings.Contains(err.Error(), "not a socket") {
		t.Errorf("Listen = %v", err)
	}
}
