package fence

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAgentsChildEndsWithTheDaemon(t *testing.T) {
	const directoryVariable = "LOFTLOCK_TEST_AGENT_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		// The child kills this process, and then writes to the FIFO unless it is killed too.
		script := `exec >fifo; (sleep 1; kill -KILL $PPID; sleep 10; echo fenced); true`
		t.Fatal(runDevices(t.Context(), newScriptDevice(directory, "", script)))
	}
	t.Parallel()
	directory := t.TempDir()
	if err := syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o600); err != nil {
		t.Fatal(err)
	}
	daemon := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	daemon.Env = append(os.Environ(), directoryVariable+"="+directory)
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	fifo, err := os.Open(filepath.Join(directory, "fifo"))
	if err != nil {
		t.Fatal(err)
	}
	defer fifo.Close()
	output, readError := io.ReadAll(fifo)
	if exitError := daemon.Wait(); len(output) > 0 || readError != nil || daemon.ProcessState.Exited() {
		t.Errorf("the child wrote %q (%v) after the daemon's end (%v), expected nothing", output, readError, exitError)
	}
}

func TestScriptedAndQuotedSecretsAreRedacted(t *testing.T) {
	for name, test := range map[string]struct{ key, value, output string }{
		"script":     {"password_script", "echo Light''house2027", "Failed: -A 'Lighthouse2027'"},
		"apostrophe": {"password", "Ann'sLighthouse2027", `Failed: -A 'Ann'"'"'sLighthouse2027'`},
		"verbose":    {"password", "Lighthouse 2027", "DEBUG:root:Sent:\nLighthouse%202027\nERROR:root:Failed: no answer"},
	} {
		device := Device{
			Agent: "sh", Arguments: []string{"-c", `echo "$0"; exit 1`, test.output},
			Parameters: map[string]string{test.key: test.value}, Timeout: time.Minute,
		}
		err := runDevices(t.Context(), device)
		if err == nil || strings.Contains(err.Error(), "Lighthouse") || !strings.Contains(err.Error(), "Failed: ") {
			t.Errorf("%s: error = %v, expected the cause without the secret", name, err)
		}
	}
}

func TestProgramDoesNotStartOnceItsHookHasCanceledIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "started")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := runProgram(WithBeforeStart(ctx, cancel), []string{"touch", path}, "", Target{}, time.Minute)
	if _, statError := os.Stat(path); err == nil || statError == nil {
		t.Errorf("runProgram = %v, and the program has run: %t", err, statError == nil)
	}
}
