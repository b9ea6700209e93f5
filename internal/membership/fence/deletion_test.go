package fence

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

// fenceMissingMachine fences testTarget through an agent that had a status for it, and now lists only another name.
// A deleted machine looks like that, and so does one that was renamed or moved. laterDevices follow that agent.
func fenceMissingMachine(t *testing.T, laterDevices ...Device) error {
	t.Helper()
	agent := writeScript(t, `input=$(cat)
		case $input in
		*action=metadata*) echo '<resource-agent name="fence_vmware_rest"><parameters><parameter name="plug"/></parameters>
			<actions><action name="off"/><action name="status"/></actions></resource-agent>' ;;
		*action=list*) sed 's/$/,/' plugs ;;
		*action=status*) grep -qx render-7 plugs && echo 'Status: ON' ;;
		*) exit 1 ;;
		esac`)
	plugsPath := writeFile(t, filepath.Join(filepath.Dir(agent), "plugs"), "render-7\n")
	config := requirePrepared(t, append([]Device{{Agent: agent, Parameters: map[string]string{"plug": "{name}"}}}, laterDevices...)...)
	if err := CheckOwnPower(t.Context(), config, testTarget, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	writeFile(t, plugsPath, "other\n")
	return RunAgents(t.Context(), config, testTarget)
}

func TestRenamedMachineIsNotTakenForDeleted(t *testing.T) {
	if fenceMissingMachine(t) == nil {
		t.Error("the fence of a renamed machine has succeeded, and nothing has stopped it")
	}
}

func TestClusterLabsAgentFencesDeletedMachine(t *testing.T) {
	knownissue.ExpectFailure(t, "the fence of a deleted machine has failed")
	if err := fenceMissingMachine(t); err != nil {
		t.Errorf("the fence of a deleted machine has failed: %v", err)
	}
}

func TestSecondDeviceConfirmsDeletion(t *testing.T) {
	confirmation := Device{Agent: writeScript(t, `test "$(cat deleted)" = "$1"`), Arguments: []string{"{name}"}}
	if fenceMissingMachine(t, confirmation) == nil {
		t.Fatal("a machine that is only missing counts as fenced")
	}
	writeFile(t, filepath.Join(filepath.Dir(confirmation.Agent), "deleted"), testTarget.Name)
	if err := fenceMissingMachine(t, confirmation); err != nil {
		t.Errorf("the provider has confirmed the deletion, and the fence has failed: %v", err)
	}
}
