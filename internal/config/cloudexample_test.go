package config

import (
	"os"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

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
