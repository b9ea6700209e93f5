package fence

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestRestoreAccessUndoesNoFence(t *testing.T) {
	t.Parallel()
	for confirmationCount, expectedActions := range []string{"", "on off", "on"} {
		agent := filepath.Join(t.TempDir(), "agent")
		install := exec.Command("install", "-m", "755", "/dev/stdin", agent)
		install.Stdin = strings.NewReader("#!/bin/sh\nsed -n 's/^action=//p' >>\"$0.log\"\n")
		if err := install.Run(); err != nil {
			t.Fatal(err)
		}
		config := Config{Devices: []Device{{Agent: agent, Timeout: time.Minute, Traits: Traits{NeedsUnfencing: true}}}}
		ctx, stopDaemon := context.WithCancel(t.Context())
		// The confirmations before the action and after it are counted. Those during it get the answer of the first.
		isAsked := map[int]bool{}
		err := RestoreAccess(ctx, config, Target{Node: 1}, BootHistory{HasUnfenced: true}, func() bool {
			log, _ := os.ReadFile(agent + ".log")
			actionCount := len(strings.Fields(string(log)))
			if isAsked[actionCount] = true; actionCount >= confirmationCount {
				stopDaemon()
			}
			return ctx.Err() == nil
		})
		stopDaemon()
		log, _ := os.ReadFile(agent + ".log") // It is missing without an action.
		if actions := strings.Join(strings.Fields(string(log)), " "); actions != expectedActions ||
			errors.Is(err, errMayBeFenced) != (confirmationCount < 2) || len(isAsked) != min(confirmationCount+1, 2) {
			t.Errorf("with %d confirmations: actions %q and error %v, expected actions %q", confirmationCount, actions, err, expectedActions)
		}
	}
}

// newReservingDevice returns an agent like fence_mpath. Its disks are files, which have the key if they are not empty.
func newReservingDevice(t *testing.T, registration string, disks ...string) Config {
	t.Helper()
	agent := writeScript(t, `input=$(cat); disks=$(echo "$input" | sed -n 's/^devices=//p' | tr , ' ')
for disk in $disks; do [ ! -s "$disk" ] || exit 0; done
echo "$input" | grep -qx action=on || exit 2
for disk in $disks; do `+registration+`; done`)
	program := writeScript(t, `if [ "$1" = --in ]; then echo Key=0x11; else : >"$6"; fi`)
	return Config{Devices: []Device{{
		Agent: agent, Timeout: time.Minute, Parameters: map[string]string{"devices": strings.Join(disks, ","), "key": "1"},
		Traits: Traits{NeedsUnfencing: true, StatusAction: actionStatus, ReservationProgram: program},
	}}}
}

func TestRestoreAccessRegistersAnAddedDisk(t *testing.T) {
	first, added := filepath.Join(t.TempDir(), "disk"), filepath.Join(t.TempDir(), "disk")
	config := newReservingDevice(t, `echo 1 >"$disk"`, first, added)
	err := errors.Join(os.WriteFile(first, []byte("1"), 0o600),
		RestoreAccess(t.Context(), config, Target{Node: 1}, BootHistory{HasUnfenced: true}, func() bool { return true }))
	if _, statError := os.Stat(added); err != nil || statError != nil {
		t.Fatal("the added disk has no key:", err, statError)
	}
}

func TestRestoreAccessEndsASlowActionWithTheMembership(t *testing.T) {
	disk := filepath.Join(t.TempDir(), "disk")
	config := newReservingDevice(t, `echo 1 >"$disk"; sleep 100`, disk)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := RestoreAccess(ctx, config, Target{Node: 1}, BootHistory{HasUnfenced: true}, func() bool { _, err := os.Stat(disk); return err != nil })
	if key, _ := os.ReadFile(disk); len(key) > 0 || ctx.Err() != nil || !errors.Is(err, errMayBeFenced) {
		t.Fatalf("the disk has the key %q after error %v, with context error %v", key, err, ctx.Err())
	}
}

func TestFirstUnfencingOfABootRunsTheAgent(t *testing.T) {
	agent := writeScript(t, `if grep -qx action=on; then echo >>"$0.log"; fi`)
	t.Setenv("PATH", filepath.Dir(agent)+":"+os.Getenv("PATH"))
	config := Config{Devices: []Device{{Agent: agent, Timeout: time.Minute, Traits: Traits{NeedsUnfencing: true, StatusAction: actionStatus}}}}
	history := BootHistory{MayHaveDirtyPages: true}
	err := errors.Join(os.Symlink("/bin/true", filepath.Join(filepath.Dir(agent), "sync")),
		Unfence(t.Context(), config, Target{Node: 1}, history),
		RestoreAccess(t.Context(), config, Target{Node: 1}, history, func() bool { return true }))
	if log, _ := os.ReadFile(agent + ".log"); err != nil || len(log) != 2 {
		t.Fatalf("the action ran %d times with error %v, expected 2", len(log), err)
	}
}

func TestCheckDisksNamesAMissingOne(t *testing.T) {
	checkErrorText(t, newReservingDevice(t, "true", "/dev/null", "/dev/missing").CheckDisks(), "/dev/missing")
}

func TestRestoreAccessWithdrawsNoMissingKey(t *testing.T) {
	disk := filepath.Join(t.TempDir(), "disk")
	config := newReservingDevice(t, `touch "$disk.started"; sleep 100`, disk)
	err := RestoreAccess(t.Context(), config, Target{Node: 1}, BootHistory{}, func() bool {
		_, err := os.Stat(disk + ".started")
		return err != nil
	})
	if _, statError := os.Stat(disk); statError == nil || !errors.Is(err, errMayBeFenced) {
		t.Fatalf("the disk got a command: %t; error = %v", statError == nil, err)
	}
}
