package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

func TestCreateRefusesSharedKeyAndWarnsAboutThisMachine(t *testing.T) {
	const agent = "/usr/sbin/fence_scsi"
	if _, err := os.Stat(agent); err != nil {
		t.Skip("the test needs the package fence-agents")
	}
	directory, template := filepath.Join(t.TempDir(), "cluster"), newTemplate()
	parameters := map[string]string{"key": "1", "devices": "/absent", "sg_persist_path": "/absent"}
	template.Fence.Devices = []config.FenceDevice{{Agent: agent, Parameters: parameters}}
	_, err := Create(directory, []string{"a", "b", "c"}, Options{Template: template})
	if err == nil || !strings.Contains(err.Error(), "same parameters for every node") {
		t.Fatalf("error = %v, expected a refusal of the shared key", err)
	}
	parameters["key"] = "{node}"
	nodes, err := Create(directory, []string{"a", "b", "c"}, Options{Template: template})
	checkError(t, err)
	if warnings := nodes[0].Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], "sg_persist_path") {
		t.Errorf("warnings = %q, expected one about sg_persist_path", warnings)
	}
}
