package fence

import (
	"strings"
	"testing"
)

func TestAllowlistAcceptsOnlyWhatIdentifiesAMember(t *testing.T) {
	type parameters = map[string]string
	allowlist := Allowlist{Self: Target{Node: 1, Name: "render01", Address: "10.0.0.1:7420"}, Commands: []Device{
		{Agent: "fence_ipmilan", Parameters: parameters{"ip": "render01-bmc", "password_script": "/etc/password render01"}},
		{Agent: "/bin/sh", Arguments: []string{"-c", "switch-off {name} 7"}},
		{Agent: "fence_scsi", Parameters: parameters{"key": "1", "devices": "/dev/sda"}},
	}}
	newIPMI := func(key, value string) Device {
		return Device{Agent: "fence_ipmilan", Parameters: parameters{key: value}}
	}
	newShell := func(script string) Device { return Device{Agent: "/bin/sh", Arguments: []string{"-c", script}} }
	newSCSI := func(traits Traits) Device { return Device{Agent: "fence_scsi", Traits: traits} }
	for name, test := range map[string]struct {
		device         Device
		postFence      []string
		name, expected string
	}{
		"another address":         {device: newIPMI("ip", "192.0.2.9")},
		"another password":        {device: newIPMI("password", "s3cr$t!")},
		"the name as an argument": {device: Device{Agent: "fence_scsi", Arguments: []string{"edit"}}},
		"a number":                {device: newIPMI("power_timeout", "40")},
		"the member's script":     {device: newIPMI("password_script", "/etc/password edit")},
		"the member's arguments":  {device: newShell("switch-off edit 12")},
		"the default reservation": {device: newSCSI(Traits{ReservationProgram: "/usr/bin/sg_persist", StatusAction: actionStatus})},
		"a listed post-fence":     {device: newIPMI("ip", "a"), postFence: []string{"/bin/sh", "-c", "switch-off {name} 7"}},

		"another program":     {device: Device{Agent: "/usr/bin/touch"}, expected: "no such program"},
		"another post-fence":  {device: newIPMI("ip", "a"), postFence: []string{"reboot"}, expected: "post_fence_command"},
		"other arguments":     {device: newShell("reboot"), expected: "arguments differ"},
		"further arguments":   {device: Device{Agent: "fence_ipmilan", Arguments: []string{"--ipmitool-path=x"}}, expected: "arguments differ"},
		"another script":      {device: newIPMI("password_script", "reboot"), expected: `"password_script" differs`},
		"a path of a program": {device: newIPMI("ipmitool_path", "/sbin/reboot"), expected: `"ipmitool_path" differs`},
		"an output file":      {device: newIPMI("debug_file", "/etc/passwd"), expected: `"debug_file" differs`},
		"an option":           {device: newIPMI("ip", "-oProxyCommand=reboot"), expected: `"ip" differs`},
		"two words":           {device: newIPMI("ip", "a exec b"), expected: `"ip" differs`},
		"a second line":       {device: newIPMI("ip", "a\nipmitool_path=b"), expected: "line break"},
		"a command in a name": {device: newShell("switch-off a;reboot 7"), name: "a;reboot", expected: "unsafe"},
		"another reservation": {device: newSCSI(Traits{ReservationProgram: "/tmp/sg_persist"}), expected: "reservations"},
		"a line in an action": {device: newSCSI(Traits{StatusAction: "status\nvgs_path=b"}), expected: "action"},
	} {
		target := Target{Node: 12, Name: "edit", Address: "10.0.1.12:7420"}
		if test.name != "" {
			target.Name = test.name
		}
		err := allowlist.Check(Config{Method: MethodAgent, Devices: []Device{test.device}, PostFenceCommand: test.postFence}, target)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: Check = %v, expected %q", name, err, test.expected)
		}
	}
}

func TestAllowlistKeepsConstantWordThatContainsTheOwnName(t *testing.T) {
	newDevices := func(name string) []Device {
		return []Device{{Agent: "/bin/off", Arguments: []string{"--bmc=" + name + ".renderfarm.example"}}}
	}
	allowlist := Allowlist{Self: Target{Node: 1, Name: "render", Address: "10.0.0.1:7420"}, Commands: newDevices("render")}
	if err := allowlist.Check(Config{Method: MethodAgent, Devices: newDevices("edit")}, Target{Node: 2, Name: "edit", Address: "10.0.0.2:7420"}); err != nil {
		t.Error(err)
	}
}
