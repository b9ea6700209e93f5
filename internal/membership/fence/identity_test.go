package fence

import (
	"path/filepath"
	"testing"
)

func TestProgramsReceiveMachineIDs(t *testing.T) {
	agent := writeScript(t, `echo "$#:$*:$LOFTLOCK_MACHINE_ID:$LOFTLOCK_NODE_NAME:$(sed -n 's/^ids=//p')" >log`)
	config := Config{
		Method: MethodAgent, MachineID: "i-1",
		Devices:          []Device{{Agent: agent, Arguments: []string{machineIDPlaceholder}, Parameters: map[string]string{"ids": machineIDPlaceholder}}},
		PostFenceCommand: []string{agent, "id=" + machineIDPlaceholder},
	}
	first := Job{Config: config, Target: Target{Name: "first", MachineID: "i-1"}}
	postFence, batched := first, first
	postFence.IsPostFence, batched.Config.BatchSize = true, 2
	for expected, jobs := range map[string][]Job{
		"1:i-1:i-1:first:i-1\n":        {first},
		"1:id=i-1:i-1:first:\n":        {postFence},
		"2:i-1 i-2:i-1,i-2::i-1,i-2\n": {batched, {Target: Target{MachineID: "i-2"}}},
	} {
		if err := (&batch{jobs: jobs}).mergeJobs().Run(t.Context()); err != nil {
			t.Fatal(err)
		}
		if actual := readFile(t, filepath.Dir(agent), "log"); actual != expected {
			t.Errorf("the program received %q, expected %q", actual, expected)
		}
	}
}

func TestInvalidUseOfMachineIDsIsRefused(t *testing.T) {
	named := []Device{{Agent: "true", Arguments: []string{machineIDPlaceholder}}}
	clusterLabs := newMockAgent(t, "fence_cloud", `<parameters><parameter name="plug"/></parameters>`, "")
	clusterLabs.Parameters = map[string]string{"plug": machineIDPlaceholder}
	for expected, config := range map[string]Config{
		"machine_id_file is not set":  {Devices: named},
		"in no argument or parameter": {MachineID: "a", Devices: []Device{{Agent: "true"}}},
		`machine ID "a,b" is invalid`: {MachineID: "a,b", Devices: named},
		`machine ID "-a" is invalid`:  {MachineID: "-a", Devices: named},
		"batch_size needs":            {BatchSize: 2, Devices: []Device{{Agent: "true"}}},
		"batch_size is 1001":          {MachineID: "a", BatchSize: 1001, Devices: named},
		"only a custom agent":         {MachineID: "a", BatchSize: 2, Devices: []Device{clusterLabs}},
	} {
		config.Method = MethodAgent
		_, err := Prepare(t.Context(), config, testTarget)
		checkErrorText(t, err, expected)
	}
}

func TestDeviceOfAnAutomaticNodeMustNameItsOwnMachine(t *testing.T) {
	device := newMockAgent(t, "fence_cloud", `<parameters><parameter name="plug"/></parameters>`, "")
	prepareWithPlug := func(plug string) (Config, error) {
		device.Parameters = map[string]string{"plug": plug}
		return Prepare(t.Context(), Config{Method: MethodAgent, Devices: []Device{device}}, Target{Name: "a", Address: "h:1", IsNodeAutomatic: true})
	}
	_, err := prepareWithPlug("vm17")
	checkErrorText(t, err, "one machine for all workers")
	if config, err := prepareWithPlug("{name}"); err != nil || !config.UsesName {
		t.Errorf("Prepare = %+v, %v; expected a device that uses the name", config, err)
	}
	config, err := prepareWithPlug("{host}")
	if identifier := config.GetScope(Target{Name: "a", Address: "h:1"}).FindSharedIdentifier(Target{Name: "b", Address: "h:2"}); identifier != SharedName {
		t.Errorf("another port of the host shares the identifier %q (error %v), expected %q", identifier, err, SharedName)
	}
}
