package fence

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// newAWSDevice returns a device whose agent reports each instance as off. Each verbose "status" logs the next of states,
// and then repeats the last. Without states, the instance is missing.
func newAWSDevice(t *testing.T, states string) Device {
	t.Helper()
	return Device{Agent: writeScript(t, fmt.Sprintf(`input=$(cat)
		case $input in
		*action=metadata) echo '<resource-agent name="fence_aws"><parameters><parameter name="identity_method"/>
			<parameter name="skip_race_check"><content type="boolean"/></parameter></parameters>
			<actions><action name="off"/></actions></resource-agent>' ;;
		*verbose=1*action=status)
			echo >>queries
			for state in $(echo %s | tr ' ' '\n' | head -n $(wc -l <queries) | tail -n 1); do
				echo "DEBUG:root:Status operation for EC2 instance i-1 returned state: $state"
			done
			exit 2 ;;
		*) echo '%s' ;;
		esac`, states, alreadyOffMessage))}
}

func TestAWSFenceNeedsAStoppedInstance(t *testing.T) {
	for _, test := range []struct{ states, expectedError string }{
		{"STOPPED", ""},
		{"SHUTTING-DOWN TERMINATED", ""},
		{"", "does not find the instance"},
		{"STOPPING RUNNING", "in the state RUNNING"},
	} {
		err := RunAgents(t.Context(), requirePrepared(t, newAWSDevice(t, test.states)), testTarget)
		if test.expectedError != "" {
			checkErrorText(t, err, test.expectedError)
		} else if err != nil {
			t.Errorf("the fence of an instance with the states %q has failed: %v", test.states, err)
		}
	}
	device := newAWSDevice(t, "STOPPING")
	device.Timeout = 500 * time.Millisecond
	checkErrorText(t, RunAgents(t.Context(), requirePrepared(t, device), testTarget), "timeout")
}

func TestAWSAgentStopsInstancesFromOutsideEC2(t *testing.T) {
	if parameters := requirePrepared(t, newAWSDevice(t, "")).Devices[0].Parameters; parameters["skip_race_check"] != "1" {
		t.Errorf("the parameters are %v, expected skip_race_check", parameters)
	}
}

func TestCloudAgentIsRefusedForAMachineThatHibernates(t *testing.T) {
	previousPath := resumeDevicePath
	resumeDevicePath = filepath.Join(t.TempDir(), "resume")
	t.Cleanup(func() { resumeDevicePath = previousPath })
	checkDevice := func(device Device, resumeDevice string) error {
		if err := os.WriteFile(resumeDevicePath, []byte(resumeDevice+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		return CheckOwnPower(t.Context(), requirePrepared(t, device), testTarget, slog.New(slog.DiscardHandler))
	}
	checkErrorText(t, checkDevice(newAWSDevice(t, ""), "259:1"), "hibernated machine")
	for resumeDevice, device := range map[string]Device{"0:0": newAWSDevice(t, ""), "259:1": newMockAgent(t, "fence_ipmilan", "", "")} {
		if err := checkDevice(device, resumeDevice); err != nil {
			t.Error(err)
		}
	}
}
