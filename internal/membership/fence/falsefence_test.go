package fence

import (
	"fmt"
	"path/filepath"
	"testing"
)

// newMockAgent returns a device whose agent has the given name and metadata elements, prints
// output after each action, and appends the action to the file "log".
func newMockAgent(t *testing.T, name, elements, output string) Device {
	t.Helper()
	return Device{Action: actionReboot, Agent: writeScript(t, fmt.Sprintf(`action=$(sed -n 's/^action=//p')
		[ $action = metadata ] || { printf '%%s ' $action >>log; echo '%s'; exit; }
		echo '<resource-agent name="%s">%s<actions><action name="on"/><action name="off"/></actions></resource-agent>'`,
		output, name, elements))}
}

func TestRebootIsRefusedForAgentsThatOnlyDisconnect(t *testing.T) {
	const parameterFormat = `<parameters><parameter name="%s"><content type="boolean"/></parameter></parameters>`
	withOption := newMockAgent(t, "fence_cloud", fmt.Sprintf(parameterFormat, "network_fencing"), "")
	requirePrepared(t, withOption)
	withOption.Parameters = map[string]string{"network-fencing": "1"}
	for _, device := range []Device{
		withOption,
		newMockAgent(t, "fence_cloud", fmt.Sprintf(parameterFormat, "secg"), ""),
		newMockAgent(t, "fence_cloud", "<longdesc>It is a Network and Power Fencing agent.</longdesc>", ""),
		{Agent: writeScript(t, "exec ./fence_aws_vpc_net"), Action: actionReboot},
	} {
		_, err := prepareDevices(t, device)
		checkErrorText(t, err, "does not switch power")
		device.Action = actionOff
		requirePrepared(t, device)
	}
}

func TestWrapperDoesNotHideAnAgentThatStopsNothing(t *testing.T) {
	for _, name := range []string{"fence_crosslink", "fence_heuristics_ping"} {
		_, err := prepareDevices(t, newMockAgent(t, name, "", ""))
		checkErrorText(t, err, "does not stop a node")
	}
}

func TestRebootResumesNoSuspendedVirtualMachine(t *testing.T) {
	for _, test := range []struct{ name, output, expected string }{
		{"fence_vmware_rest", alreadyOffMessage, "off "},
		{"fence_vmware_rest", "Success: Powered OFF", "off on "},
		{"fence_aws", alreadyOffMessage, "off "},
		{"fence_azure_arm", alreadyOffMessage, "off "},
		{"fence_ipmilan", alreadyOffMessage, "off on "},
	} {
		device := newMockAgent(t, test.name, "", test.output)
		if err := RunAgents(t.Context(), requirePrepared(t, device), testTarget); err != nil {
			t.Error(err)
		}
		if actions := readFile(t, filepath.Dir(device.Agent), "log"); actions != test.expected {
			t.Errorf("%s after %q: actions = %q, expected %q", test.name, test.output, actions, test.expected)
		}
	}
}

func TestOrderlyShutdownIsNoFence(t *testing.T) {
	device := newMockAgent(t, "fence_cloud",
		`<parameters><parameter name="skip_os_shutdown"><content default="true"/></parameter></parameters>`, "")
	requirePrepared(t, device)
	device.Parameters = map[string]string{"skip_os_shutdown": "false"}
	_, err := prepareDevices(t, device)
	checkErrorText(t, err, "report success while the node runs")
}
