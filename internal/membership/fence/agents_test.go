package fence

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// The tests of this file run the agents of Debian's package fence-agents. Scripts replace the programs
// through which they would reach a device.

// newAgentDevice returns a device with an installed agent. parameters holds KEY=VALUE pairs.
func newAgentDevice(t *testing.T, agent string, parameters ...string) Device {
	t.Helper()
	device := Device{Name: agent, Agent: "/usr/sbin/" + agent, Parameters: map[string]string{}}
	if _, err := os.Stat(device.Agent); err != nil {
		t.Skip("the test needs the package fence-agents")
	}
	for _, parameter := range parameters {
		key, value, _ := strings.Cut(parameter, "=")
		device.Parameters[key] = value
	}
	return device
}

func writeFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

// writeScript returns the path of a shell script that runs in its own directory.
func writeScript(t *testing.T, script string) string {
	t.Helper()
	return writeFile(t, filepath.Join(t.TempDir(), "script"), "#!/bin/sh\ncd \"${0%/*}\"\n"+script+"\n")
}

// newIPMIDevice returns fence_ipmilan with a script as ipmitool. The script's directory holds
// the power state in "state" and the commands in "log". prologue runs first, with the command in $command.
func newIPMIDevice(t *testing.T, prologue string, parameters ...string) (device Device, directory string) {
	t.Helper()
	program := writeScript(t, "for command; do :; done\n"+prologue+`
		[ $command = status ] || { echo $command >state; printf '%s ' $command >>log; }
		echo "Chassis Power is $(cat state)"`)
	directory = filepath.Dir(program)
	writeFile(t, filepath.Join(directory, "state"), "on")
	defaults := []string{"ip=127.0.0.1", "power_wait=0", "ipmitool_path=" + program}
	return newAgentDevice(t, "fence_ipmilan", append(defaults, parameters...)...), directory
}

func prepareDevices(t *testing.T, devices ...Device) (Config, error) {
	return Prepare(t.Context(), Config{Method: MethodAgent, Devices: devices}, testTarget)
}

func requirePrepared(t *testing.T, devices ...Device) Config {
	t.Helper()
	config, err := prepareDevices(t, devices...)
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestPrepareRefusesDevicesThatCannotFence(t *testing.T) {
	newIPMI := func(parameters ...string) Device {
		device, _ := newIPMIDevice(t, "", parameters...)
		return device
	}
	login := []string{"ip=127.0.0.1", "username=fence", "password=" + testSecret}
	withArguments, withShortTimeout := newAgentDevice(t, "fence_dummy"), newIPMI("power_wait=10", "delay=10")
	withArguments.Arguments = []string{"--status-file", filepath.Join(t.TempDir(), "state")}
	withShortTimeout.Timeout = 20 * time.Second
	compiled, rebootingDisk := newAgentDevice(t, "fence_kdump"), newAgentDevice(t, "fence_scsi", "key=1", "devices=/x")
	compiled.Arguments, rebootingDisk.Action = []string{"-v"}, actionReboot
	heuristic := newAgentDevice(t, "fence_heuristics_ping", "ping_targets=127.0.0.1")
	for _, test := range []struct {
		expected string
		devices  []Device
	}{
		{"arguments is set", []Device{withArguments}},
		{"arguments is set", []Device{compiled, newIPMI()}},
		{`"plug" is required`, []Device{newAgentDevice(t, "fence_apc", login...)}},
		{`"plug" is required`, []Device{newAgentDevice(t, "fence_apc", append(login, "port=")...)}},
		{`"ip" is required`, []Device{newIPMI("ip=")}},
		{`"pve_node" is required`, []Device{newAgentDevice(t, "fence_pve", append(login, "plug=100")...)}},
		{`no parameter "IP": expected "ip"`, []Device{newAgentDevice(t, "fence_ipmilan", "IP=127.0.0.1")}},
		{`no parameter "secret"`, []Device{newIPMI("secret=" + testSecret)}},
		{"two names of one parameter", []Device{newIPMI("ipaddr=127.0.0.2")}},
		{`"lanplus" is a flag`, []Device{newIPMI("lanplus=enabled")}},
		{"valid choice for --privlvl", []Device{newIPMI("privlvl=root")}},
		{"You have to enter fence address", []Device{newAgentDevice(t, "fence_ipmilan", "username=fence")}},
		{`"version" lets the agent report success`, []Device{newIPMI("version=1")}},
		{`"missing_as_off" lets`, []Device{newAgentDevice(t, "fence_virsh", append(login, "missing_as_off=1")...)}},
		{"the agent sleeps for 20s", []Device{withShortTimeout}},
		{"does not stop a node", []Device{heuristic}},
		{"does not stop a node", []Device{heuristic, newIPMI()}},
		{"only after a kernel crash", []Device{newAgentDevice(t, "fence_kdump")}},
		{`no action "off"`, []Device{newAgentDevice(t, "fence_rcd_serial")}},
		{"does not switch power", []Device{rebootingDisk}},
		{"hexadecimal key", []Device{newAgentDevice(t, "fence_scsi", "devices=/x")}},
		{"hexadecimal key", []Device{newAgentDevice(t, "fence_mpath", "plug={name}", "devices=/x")}},
		{`"devices" is required`, []Device{newAgentDevice(t, "fence_mpath", "key=1")}},
		{"runs fence_scsi", []Device{{Agent: writeScript(t, "exec /usr/sbin/fence_scsi")}}},
		{"runs fence_mpath", []Device{{Agent: "env", Arguments: []string{"fence_mpath"}}}},
	} {
		_, err := prepareDevices(t, test.devices...)
		checkErrorText(t, err, test.expected)
		if _, isHostError := errors.AsType[*HostError](err); isHostError {
			t.Errorf("error %v is a HostError, although the fault does not depend on the machine", err)
		}
	}
}

func TestPrepareFindsWhatTheHostLacks(t *testing.T) {
	for _, parameters := range [][]string{
		{"ipmitool_path=/absent"}, {"sudo_path=/absent", "use_sudo=1"},
		{"password_script=/absent"}, {"password_script=true"},
	} {
		device, _ := newIPMIDevice(t, "", parameters...)
		_, err := prepareDevices(t, device)
		hostError, ok := errors.AsType[*HostError](err)
		if !ok || !strings.HasPrefix(parameters[0], hostError.Key+"=") {
			t.Errorf("parameters %q: error = %v, expected a HostError for the first", parameters, err)
		}
	}
}

func TestPrepareAcceptsWorkingDevices(t *testing.T) {
	// The agent would run sudo_path for any value of use_sudo.
	device, directory := newIPMIDevice(t, "",
		"login={name}", "password-script=echo x", "use_sudo=0", "sudo_path=/absent")
	if err := RunAgents(t.Context(), requirePrepared(t, device), testTarget); err != nil {
		t.Error(err)
	}
	if commands := readFile(t, directory, "log"); commands != "off " {
		t.Errorf("commands = %q, expected only off", commands)
	}
	heuristic := newAgentDevice(t, "fence_heuristics_ping", "ping_targets=127.0.0.1")
	heuristic.Group, device.Group = "bmc", "bmc"
	requirePrepared(t, newAgentDevice(t, "fence_kdump", "nodename=127.0.0.1"), heuristic, device)
}

func TestCustomAgentRunsOnlyToFence(t *testing.T) {
	agent := writeScript(t, "touch fenced")
	config := requirePrepared(t, Device{Agent: agent})
	err := errors.Join(
		CheckOwnPower(t.Context(), config, testTarget, slog.Default()),
		Unfence(t.Context(), config, testTarget, BootHistory{MayHaveDirtyPages: true}),
		config.Devices[0].CheckStatus(t.Context(), testTarget))
	if _, statError := os.Stat(filepath.Join(filepath.Dir(agent), "fenced")); err != nil || statError == nil {
		t.Errorf("error = %v and the agent has run = %v, expected neither", err, statError == nil)
	}
}

// The voters may hold a configuration that no daemon has prepared, and a script can hide the agent.
func TestPowerSuppliesThatRebootInTurnAreNoFence(t *testing.T) {
	agent := newAgentDevice(t, "fence_dummy").Agent
	wrapper := writeScript(t, "exec "+agent+` "$@"`)
	for program, expected := range map[string]string{agent: "arguments is set", wrapper: "rebooted instead"} {
		var devices []Device
		for range 2 {
			path := writeFile(t, filepath.Join(t.TempDir(), "state"), "on")
			device := Device{Agent: program, Arguments: []string{"--status-file", path}, Group: "power"}
			devices = append(devices, device)
		}
		checkErrorText(t, runDevices(t.Context(), devices...), expected)
	}
}

func TestRebootSucceedsOnceTheNodeWasOff(t *testing.T) {
	const killAgentDuringOn = `[ $command != on ] || { kill $PPID; exit; }`
	for prologue, expected := range map[string]string{"": "off on ", killAgentDuringOn: "off "} {
		device, directory := newIPMIDevice(t, prologue)
		device.Action = actionReboot
		if err := RunAgents(t.Context(), requirePrepared(t, device), testTarget); err != nil {
			t.Error(err)
		}
		if commands := readFile(t, directory, "log"); commands != expected {
			t.Errorf("commands = %q, expected %q", commands, expected)
		}
	}
}

func TestDefaultTimeoutCoversTheAgentsOwn(t *testing.T) {
	// Each minimum has one status command, one off command, the sleeps, and power_timeout polls 1 s apart.
	for parameter, minSeconds := range map[string]float64{
		"lanplus=1":        20 + 20 + 20*21,
		"power_wait=600":   20 + 20 + 600 + 20*21,
		"delay=900":        900 + 20 + 20 + 20*21,
		"power_timeout=90": 90 + 90 + 90*21,
	} {
		device, _ := newIPMIDevice(t, "", parameter)
		device.Action = actionReboot
		config := requirePrepared(t, device)
		timeout := config.Devices[0].Timeout
		if timeout.Seconds() < minSeconds || config.GetAgentTimeout() != 2*timeout {
			t.Errorf("%s: timeout = %v and %v for the reboot, expected at least %v s and twice that",
				parameter, timeout, config.GetAgentTimeout(), minSeconds)
		}
	}
}

func TestRunningNodeThatIsReportedOffIsRefused(t *testing.T) {
	off, directory := newIPMIDevice(t, "")
	writeFile(t, filepath.Join(directory, "state"), "off")
	on, _ := newIPMIDevice(t, "")
	unreachable, _ := newIPMIDevice(t, "exit 1")
	checkDevices := func(devices ...Device) error {
		return checkPowerGroups(t.Context(), requirePrepared(t, devices...), testTarget, slog.New(slog.DiscardHandler))
	}
	checkErrorText(t, checkDevices(on, off), "reports the running node as off")
	on.Group, off.Group = "power", "power"
	if err := checkDevices(unreachable, off, on); err != nil {
		t.Errorf("error = %v for an unreachable device and for one of two power supplies off", err)
	}
}

func TestMonitorFollowsDevicesAndMembers(t *testing.T) {
	device, directory := newIPMIDevice(t, "")
	var mutex sync.Mutex
	members := []Member{{Target: testTarget, Config: requirePrepared(t, Device{Agent: "false"}, device)}}
	members[0].Allowlist.Commands = members[0].Config.Devices
	listMembers := func() ([]Member, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		return members, false
	}
	var monitor Monitor
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	group.Go(func() { monitor.Run(ctx, time.Millisecond, listMembers, slog.New(slog.DiscardHandler)) })
	waitForStatuses := func(expected ...DeviceStatus) {
		t.Helper()
		for !slices.Equal(monitor.ListStatuses(), expected) {
			if ctx.Err() != nil {
				t.Fatalf("statuses = %v, expected %v", monitor.ListStatuses(), expected)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	for _, state := range []string{"on", "off", "on", "?"} {
		writeFile(t, filepath.Join(directory, "state"), state)
		waitForStatuses(DeviceStatus{Node: testTarget.Node, DeviceNumber: 2, IsUp: state == "on"})
	}
	mutex.Lock()
	members = nil
	mutex.Unlock()
	waitForStatuses()
}

func TestReservationKeysAreNormalized(t *testing.T) {
	for name, device := range map[string]Device{
		"key":  newAgentDevice(t, "fence_scsi", "key=0x0A{node}", "sg_persist_path=true", "sg_turs_path=true"),
		"port": newAgentDevice(t, "fence_mpath", "port=00A7", "mpathpersist_path=true"),
	} {
		device.Parameters["devices"] = "/a, /b"
		prepared := requirePrepared(t, device).Devices[0]
		if prepared.Parameters[name] != "a7" || prepared.Parameters["devices"] != "/a,/b" ||
			!prepared.Traits.NeedsUnfencing {
			t.Errorf("%v has parameters %v and traits %+v", device, prepared.Parameters, prepared.Traits)
		}
	}
}

func TestUnreservedDiskIsNoFence(t *testing.T) {
	program := writeScript(t, `[ "$3" = --device=/a ] && echo '  Key=0x1' || echo 'there is NO reservation held'`)
	device := Device{Agent: "true", Parameters: map[string]string{"devices": "/a"}}
	device.Traits.ReservationProgram = program
	if err := runDevices(t.Context(), device); err != nil {
		t.Error(err)
	}
	device.Parameters["devices"] = "/a,/b"
	checkErrorText(t, runDevices(t.Context(), device), `"/b" has no reservation`)
}

func TestRedactionKeepsMessagesReadable(t *testing.T) {
	device := Device{Parameters: map[string]string{"username": "fence", "lanplus": "true", "password": `"on"`}}
	actual := device.redactSecrets("fence: true connection lost; -Pon password=on")
	if expected := "fence: true connection lost; -P[redacted] password=[redacted]"; actual != expected {
		t.Errorf("text = %q, expected %q", actual, expected)
	}
}
