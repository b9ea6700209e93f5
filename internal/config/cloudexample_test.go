package config

import (
	"os"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

func TestPackagedWorkerHasNoMachineIDInItsImage(t *testing.T) {
	loaded, err := Load("../../packaging/cloud/worker.toml")
	if err != nil {
		t.Fatal(err)
	}
	if path := loaded.Fence.MachineIDFile; !strings.HasPrefix(path, "/run/") {
		t.Errorf("machine_id_file is %s, expected a file that no reboot keeps", path)
	}
}

func TestWorkerExampleOfTheManualLoads(t *testing.T) {
	page, err := os.ReadFile("../../docs/cloud.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```toml\n")
	example, _, _ = strings.Cut(example, "```")
	loaded, err := loadText(t, t.TempDir(), example)
	if err != nil || loaded.Role != view.RoleWorker || !loaded.IsNodeAutomatic || loaded.Address != Automatic {
		t.Fatalf("Load = %+v, %v; expected a worker with an automatic number and address", loaded, err)
	}
	if parameters := loaded.Fence.Devices[0].Parameters; parameters["resourceGroup"] != "burst" {
		t.Errorf("the agent gets %q, expected the letter case of its parameter resourceGroup", parameters)
	}
}
