package fence

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const testSecret = "hunter2-secret"

var testTarget = Target{Node: 7, Name: "render-7", Address: "render-7:7400", Incarnation: 42}

// newScriptDevice returns a device that runs script in directory.
func newScriptDevice(directory, name, script string) Device {
	return Device{Name: name, Agent: "sh", Arguments: []string{"-c", `cd "$0"; ` + script, directory}}
}

func runDevices(ctx context.Context, devices ...Device) error {
	config := Config{Method: MethodAgent, Devices: devices}
	if err := config.Validate(); err != nil {
		return err
	}
	return RunAgents(ctx, config, testTarget)
}

func readFile(t *testing.T, elements ...string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(elements...))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), testSecret) {
		t.Errorf("error = %v, expected one that contains %q and no secret", err, expected)
	}
}

func TestAgentReceivesParametersOnStandardInput(t *testing.T) {
	directory := t.TempDir()
	device := newScriptDevice(directory, "", `cat >input; cat /proc/$$/cmdline /proc/$$/environ >process`)
	device.Parameters = map[string]string{"port": "3", "passwd": testSecret}
	if err := runDevices(t.Context(), device); err != nil {
		t.Fatal(err)
	}
	expected := "nodename=render-7\nnode=7\nincarnation=42\npasswd=" + testSecret + "\nport=3\naction=off\n"
	if input := readFile(t, directory, "input"); input != expected {
		t.Errorf("input = %q, expected %q", input, expected)
	}
	if process := readFile(t, directory, "process"); strings.Contains(process, testSecret) || !strings.Contains(process, "LOFTLOCK_INCARNATION=42") {
		t.Error("the arguments and environment hold the secret, or lack the incarnation")
	}
}

func TestDevicesRunInOrderUntilOneGroupSucceeds(t *testing.T) {
	directory := t.TempDir()
	newDevice := func(name, group string, status int) Device {
		device := newScriptDevice(directory, name, fmt.Sprintf("printf %s >>order; exit %d", name, status))
		device.Group = group
		return device
	}
	failing := []Device{newDevice("a", "", 1), newDevice("b", "pdu", 0), newDevice("c", "pdu", 2), newDevice("d", "pdu", 0)}
	checkErrorText(t, runDevices(t.Context(), failing...), `device "a": exit status 1; device "c": exit status 2`)
	if err := runDevices(t.Context(), append(failing, newDevice("e", "san", 0), newDevice("f", "san", 0), newDevice("g", "", 0))...); err != nil {
		t.Error(err)
	}
	if order := readFile(t, directory, "order"); order != "abc"+"abcef" {
		t.Errorf("order = %q", order)
	}
}

func TestHangingAgentIsKilledWithItsChildren(t *testing.T) {
	directory := t.TempDir()
	device := newScriptDevice(directory, "", `trap "" TERM; sleep 600 & echo $! >pid; wait`)
	device.Timeout = time.Second
	checkErrorText(t, runDevices(t.Context(), device), "killed after the timeout of 1s")
	statusPath := filepath.Join("/proc", strings.TrimSpace(readFile(t, directory, "pid")), "status")
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if status, err := os.ReadFile(statusPath); err != nil || bytes.Contains(status, []byte("zombie")) {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the agent's child still runs")
		}
	}
}

func TestCanceledAttemptIsNoFence(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := runDevices(ctx, Device{Agent: "true"}); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
	checkErrorText(t, runDevices(t.Context(), Device{Agent: filepath.Join(t.TempDir(), "absent")}), "no such file")
}

func TestSecretsStayOutOfErrorsAndLogs(t *testing.T) {
	device := newScriptDevice(t.TempDir(), "bmc", "cat; exit 1")
	device.Parameters = map[string]string{"ip": "bmc-7", "vendor_phrase": testSecret, "passwd": "xy"}
	checkErrorText(t, runDevices(t.Context(), device), `ip=bmc-7\npasswd=[redacted]\nvendor_phrase=[redacted]`)

	config := Config{Method: MethodAgent, Devices: []Device{device}}
	var text bytes.Buffer
	fmt.Fprintf(&text, "%v %+v %#v", config, config, config)
	slog.New(slog.NewJSONHandler(&text, nil)).Info("", "config", config, "device", device)
	if strings.Contains(text.String(), testSecret) {
		t.Errorf("formatted configuration = %s", &text)
	}
}

func TestPostFenceCommand(t *testing.T) {
	config := Config{PostFenceCommand: []string{"sh", "-c", `echo "no journal for $LOFTLOCK_NODE_NAME"; test $LOFTLOCK_NODE = 8`}}
	checkErrorText(t, RunPostFenceCommand(t.Context(), config, testTarget), `exit status 1: "no journal for render-7"`)
	if err := RunPostFenceCommand(t.Context(), config, Target{Node: 8}); err != nil {
		t.Error(err)
	}
}

func TestPostFenceCommandNamesTarget(t *testing.T) {
	config := Config{PostFenceCommand: []string{"sh", "-c", `echo "$@"; false`, "sh", "--journal={node}", "{name}", "{host}"}}
	for name, address := range map[string]string{"first": "10.0.0.7:7420", "second": "10.0.0.7:99"} {
		err := RunPostFenceCommand(t.Context(), config, Target{Node: 7, Name: name, Address: address})
		checkErrorText(t, err, `"--journal=7 `+name+` 10.0.0.7"`)
	}
}

func TestValidateRejectsUnsafeConfig(t *testing.T) {
	newConfig := func(devices ...Device) Config { return Config{Method: MethodAgent, Devices: devices} }
	for expected, config := range map[string]Config{
		"no fence method":     {},
		`"none" is unknown`:   {Method: "none"},
		"at least one device": newConfig(),
		"uses no device":      {Method: MethodLease, Devices: []Device{{Agent: "a"}}},
		"agent is empty":      newConfig(Device{}),
		"does not fence":      newConfig(Device{Agent: "a", Action: "status"}),
		"line break":          newConfig(Device{Agent: "a", Parameters: map[string]string{"passwd": testSecret + "\naction=on"}}),
		"only letters":        newConfig(Device{Agent: "a", Parameters: map[string]string{"a=b": "c"}}),
		"is not allowed":      newConfig(Device{Agent: "a", Parameters: map[string]string{"action": "on"}}),
		"does not verify":     newConfig(Device{Agent: "a", Action: "reboot", Parameters: map[string]string{"method": "cycle"}}),
		"at the same time":    newConfig(Device{Agent: "a", Action: "reboot", Group: "pdu"}),
		"not adjacent":        newConfig(Device{Agent: "a", Group: "pdu"}, Device{Agent: "b"}, Device{Agent: "c", Group: "pdu"}),
	} {
		checkErrorText(t, config.Validate(), expected)
	}
}

func TestFenceDummy(t *testing.T) {
	agent, err := exec.LookPath("/usr/sbin/fence_dummy")
	if err != nil {
		t.Skip("fence_dummy is not installed: apt-get install fence-agents")
	}
	statusPath := filepath.Join(t.TempDir(), "status")
	working := Device{Agent: agent, Parameters: map[string]string{"status_file": statusPath}}
	rebooting := working
	rebooting.Action = "reboot"
	failing := Device{Name: "failing", Agent: agent, Parameters: map[string]string{"type": "fail", "power_timeout": "1"}}
	hanging := Device{Name: "hanging", Agent: agent, Timeout: time.Second, Parameters: map[string]string{"status_file": statusPath, "delay": "600"}}

	for _, test := range []struct {
		before, expected, expectedError string
		devices                         []Device
	}{
		{"on", "off", "", []Device{working}},
		{"off", "off", "", []Device{working}},
		{"on", "on", "", []Device{rebooting}},
		{"on", "on", "exit status 1", []Device{failing}},
		{"on", "on", "killed after the timeout", []Device{hanging}},
		{"on", "off", "", []Device{failing, working}},
	} {
		if err := os.WriteFile(statusPath, []byte(test.before), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := runDevices(t.Context(), test.devices...); test.expectedError != "" {
			checkErrorText(t, err, test.expectedError)
		} else if err != nil {
			t.Errorf("devices %v: %v", test.devices, err)
		}
		if status := readFile(t, statusPath); status != test.expected {
			t.Errorf("devices %v left the node %s, expected %s", test.devices, status, test.expected)
		}
	}
}

func TestHungPowerOnDoesNotDelayTheFence(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	device := newScriptDevice(directory, "bmc", `grep -q action=off || { until [ -e fenced ]; do sleep 0.1; done; : >on; }`)
	device.Action, device.Traits.HasPowerOn = actionReboot, true
	ctx, cancel := context.WithTimeout(t.Context(), 24*time.Second)
	err := errors.Join(runDevices(ctx, device), ctx.Err())
	cancel()
	if err = errors.Join(err, os.WriteFile(filepath.Join(directory, "fenced"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(directory, "on")); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf(`the action "on" has not outlived the fence: %v`, err)
		}
	}
}
