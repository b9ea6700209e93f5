package service

import (
	"bufio"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

func TestOptionsBecomeFlags(t *testing.T) {
	buildArguments := func(options string) ([]string, error) {
		flags := pflag.NewFlagSet("mount", pflag.ContinueOnError)
		flags.Bool("allow-other", false, "")
		flags.String("lockspace", "", "")
		flags.Int("max-cached-files", 0, "")
		flags.Bool("no-locks", false, "")
		flags.Lookup("no-locks").Hidden = true
		return Mount{Source: "/a", Mountpoint: "/b", Options: strings.Split(options, ",")}.buildArguments(flags)
	}
	actual, err := buildArguments("rw,_netdev,allow_other,x-systemd.after=c,lockspace=a_b=c")
	expected := []string{"mount", "--allow-other", "--lockspace=a_b=c", "/a", "/b"}
	if !slices.Equal(actual, expected) {
		t.Errorf("arguments = %q (error %v), expected %q", actual, err, expected)
	}
	for _, option := range []string{"ro", "noexec", "remount", "no_locks", "lockspace", "max_cached_files=many"} {
		if actual, err := buildArguments(option); err == nil {
			t.Errorf("option %q gives %q, expected an error", option, actual)
		}
	}
}

func TestOnlyOtherUnitsRunningStopJobsDelayShutdown(t *testing.T) {
	jobs := "1 loftlock-shutdown@shows.service stop running\n2 network.target stop waiting\n3 a.service start running\n"
	if hasStoppingUnit(jobs) || !hasStoppingUnit(jobs+"44 session-1.scope  stop  running") {
		t.Error("expected only session-1.scope to count as stopping")
	}
}

func TestStopClientsEscalatesAndSparesOtherProcesses(t *testing.T) {
	directory := t.TempDir()
	clients, err := registry.Open(directory, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer clients.Close()
	startProcess := func(prologue string) (*exec.Cmd, registry.Process) {
		command := exec.CommandContext(t.Context(), "sh", "-c", prologue+"; echo; exec sleep 600")
		output, err := command.StdoutPipe()
		if err == nil {
			err = command.Start()
		}
		if err == nil {
			_, err = bufio.NewReader(output).ReadByte()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
		process, _ := registry.IdentifyProcess(int32(command.Process.Pid))
		return command, process
	}
	_, unrelated := startProcess("true")
	commands := make(map[string]*exec.Cmd)
	for expected, prologue := range map[string]string{"signal: terminated": "true", "signal: killed": `trap "" TERM`} {
		command, process := startProcess(prologue)
		commands[expected] = command
		if _, err := clients.Add(process, 0); err != nil {
			t.Fatal(err)
		}
	}
	if err := StopClients(t.Context(), directory, 10*time.Millisecond); err != nil || !unrelated.IsRunning() {
		t.Fatalf("error = %v, and the unrelated process runs = %v", err, unrelated.IsRunning())
	}
	for expected, command := range commands {
		if err := command.Wait(); err == nil || err.Error() != expected {
			t.Errorf("a client ended with %v, expected %s", err, expected)
		}
	}
}
