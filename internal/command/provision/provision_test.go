package provision

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/quorumfile"
)

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTemplate() *config.Config {
	template := config.Default()
	template.DataDirectory, template.Socket.Path, template.Metrics.Listen = DataDirectoryName, "socket", ""
	template.FailureTimeout = 2 * time.Second
	template.Fence = config.Fence{Method: fence.MethodAgent, Devices: []config.FenceDevice{
		{Agent: "false", Arguments: []string{"{node}"}, Parameters: map[string]string{"ip": "{name}-bmc/{host}"}},
	}}
	return template
}

func loadConfig(t *testing.T, node Node) *config.Config {
	t.Helper()
	settings, err := config.Load(filepath.Join(node.Directory, config.FileName))
	checkError(t, err)
	return settings
}

func TestCreateAndAddFillInEachNode(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	var hosts []string
	for number := 1; number <= 96; number++ {
		hosts = append(hosts, fmt.Sprintf("render%02d", number))
	}
	nodes, err := Create(directory, hosts, Options{Template: newTemplate()})
	checkError(t, err)
	added, err := Add(directory, []string{"edit1=10.0.0.1:99"})
	checkError(t, err)
	for index, node := range append(nodes, added...) {
		expectedAddress := fmt.Sprintf("render%02d-bmc/render%02[1]d", index+1)
		if index == 96 {
			expectedAddress = "edit1-bmc/10.0.0.1"
		}
		settings := loadConfig(t, node)
		prepared, err := fence.Prepare(t.Context(), settings.Fence.GetConfig(), settings.GetFenceTarget())
		if checkError(t, err); !prepared.UsesName || !prepared.UsesHost {
			t.Errorf("node %d does not tell the cluster that its fence uses the name and the host", index+1)
		}
		device := prepared.Devices[0]
		_, stateError := os.Stat(settings.DataDirectory)
		if int(settings.Node) != index+1 || device.Parameters["ip"] != expectedAddress || device.Arguments[0] != fmt.Sprint(index+1) ||
			len(settings.Seeds) != maxSeedCount || (stateError == nil) != (index < 5) {
			t.Errorf("node %d: %+v, parameters %v, state %v", index+1, settings, device.Parameters, stateError)
		}
	}
	if _, err := Add(directory, []string{"RENDER07"}); err == nil || !strings.Contains(err.Error(), "address of node 7") {
		t.Errorf("Add of an existing node = %v", err)
	}
	if _, err := Create(directory, hosts, Options{Template: newTemplate()}); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("second Create = %v", err)
	}
}

func TestCreateWritesNothingAfterBadInput(t *testing.T) {
	for expected, specifiers := range map[string][]string{
		"no node":        nil,
		"name of node 1": {"a:1", "a:2"},
		"directory":      {"a", "../b=b"},
		`"b c"`:          {"a", "b c"},
	} {
		directory := t.TempDir()
		_, err := Create(directory, specifiers, Options{Template: newTemplate()})
		if entries, _ := os.ReadDir(directory); err == nil || !strings.Contains(err.Error(), expected) || len(entries) > 0 {
			t.Errorf("Create(%q) = %v with %d files; expected an error with %q", specifiers, err, len(entries), expected)
		}
	}
}

// runDaemons starts the nodes, calls use once all are ready, and returns their last epoch.
func runDaemons(t *testing.T, nodes []Node, use func()) (epoch uint32) {
	t.Helper()
	var daemons []*daemon.Daemon
	for _, node := range nodes {
		settings := loadConfig(t, node)
		settings.Listen = settings.Address
		started, err := daemon.Start(settings, daemon.Options{Logger: daemon.NewLogger(t.Output(), settings.Log)})
		checkError(t, err)
		defer started.Close()
		daemons = append(daemons, started)
	}
	for _, started := range daemons {
		select {
		case <-started.Ready():
		case <-time.After(30 * time.Second):
			t.Fatal("timeout waiting for a node to join")
		}
		status, err := started.GetNodeStatus()
		checkError(t, err)
		epoch = max(epoch, status.Engine.Epoch)
	}
	use()
	return epoch
}

func TestClusterStartsFromItsFilesAndAfterRecover(t *testing.T) {
	specifiers := listFreeAddresses(t)
	directory := t.TempDir()
	nodes, err := Create(directory, specifiers[:2], Options{Template: newTemplate()})
	checkError(t, err)
	added, err := Add(directory, specifiers[2:])
	checkError(t, err)
	nodes = append(nodes, added...)
	options := RecoverOptions{VoterCount: 3}
	options.MinEpoch = 1000 + runDaemons(t, nodes, func() {
		if _, err := Recover(loadConfig(t, nodes[1]), options); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("Recover of a running node = %v", err)
		}
	})

	for _, node := range nodes {
		checkError(t, os.RemoveAll(filepath.Join(node.Directory, DataDirectoryName)))
	}
	_, err = Recover(loadConfig(t, nodes[1]), options)
	checkError(t, err)
	if epoch := runDaemons(t, nodes, func() {}); epoch < options.MinEpoch {
		t.Errorf("epoch %d is below %d", epoch, options.MinEpoch)
	}
}

func TestAddReusesNoNumberWithoutTheNodesDirectories(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	nodes, err := Create(directory, []string{"a", "b", "c", "d"}, Options{Template: newTemplate()})
	checkError(t, err)
	for _, expected := range []uint32{5, 6} {
		for _, node := range nodes {
			checkError(t, os.RemoveAll(node.Directory))
		}
		nodes, err = Add(directory, []string{fmt.Sprint("added", expected)})
		checkError(t, err)
		if actual := loadConfig(t, nodes[0]).Node; actual != expected {
			t.Fatalf("node number = %d, expected %d", actual, expected)
		}
	}
	// The template of an earlier release has no number.
	checkError(t, newTemplate().WriteTemplate(filepath.Join(directory, TemplateFileName)))
	if _, err := Add(directory, []string{"last"}); err == nil || !strings.Contains(err.Error(), "set `node` in") {
		t.Errorf("Add = %v, expected an error that asks for the highest number", err)
	}
}

func TestRecoverRecordsItsGenerationInTheQuorumFile(t *testing.T) {
	template := newTemplate()
	template.QuorumFile = filepath.Join(t.TempDir(), "quorum")
	nodes, err := Create(t.TempDir(), []string{"a", "b", "c"}, Options{Template: template})
	checkError(t, err)
	otherNodes, err := Create(t.TempDir(), []string{"a"}, Options{Template: template})
	checkError(t, err)
	expectError := func(node Node, expected string) {
		t.Helper()
		if _, err := Recover(loadConfig(t, node), RecoverOptions{VoterCount: 3}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("Recover = %v, expected an error with %q", err, expected)
		}
	}
	expectError(nodes[0], "does not exist")
	checkError(t, os.WriteFile(template.QuorumFile, nil, 0o600))
	file := quorumfile.New(template.QuorumFile, time.Minute, false)
	var previousEpoch uint32
	for _, node := range nodes {
		epoch, err := Recover(loadConfig(t, node), RecoverOptions{VoterCount: 3})
		checkError(t, err)
		records, err := file.ReadRecords(t.Context(), []uint32{quorumfile.GenerationNode})
		checkError(t, err)
		if generation := records[quorumfile.GenerationNode].Generation; generation != epoch || epoch <= previousEpoch {
			t.Fatalf("the file has generation %d after recoveries at epochs %d and %d", generation, previousEpoch, epoch)
		}
		update := quorumfile.Update{Node: 1, Record: quorumfile.Record{Generation: previousEpoch}}
		if err := file.WriteRecord(t.Context(), update); !errors.Is(err, quorumfile.ErrRecovered) {
			t.Fatalf("the write of an earlier generation returned %v", err)
		}
		previousEpoch = epoch
	}
	expectError(otherNodes[0], "another cluster")

	// The other key now stands for the result of a rotation.
	records, err := file.ReadRecords(t.Context(), []uint32{quorumfile.GenerationNode})
	checkError(t, err)
	key, err := config.ReadKey(loadConfig(t, otherNodes[0]).KeyFile)
	checkError(t, err)
	update := quorumfile.Update{Node: 2, Record: records[quorumfile.GenerationNode]}
	update.Record.KeyID = key.GetClusterID()
	checkError(t, file.WriteRecord(t.Context(), update))
	checkError(t, os.RemoveAll(filepath.Join(otherNodes[0].Directory, DataDirectoryName)))
	_, err = Recover(loadConfig(t, otherNodes[0]), RecoverOptions{VoterCount: 3})
	checkError(t, err)
}

func listFreeAddresses(t *testing.T) []string {
	t.Helper()
	var specifiers []string
	for index := range 3 {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), index+1))
		checkError(t, err)
		specifiers = append(specifiers, listener.Addr().String())
		checkError(t, listener.Close())
	}
	return specifiers
}

func TestRecoverLeavesTheQuorumFileOfARunningCluster(t *testing.T) {
	template := newTemplate()
	template.QuorumFile = filepath.Join(t.TempDir(), "quorum")
	checkError(t, os.WriteFile(template.QuorumFile, nil, 0o600))
	directory := t.TempDir()
	nodes, err := Create(directory, listFreeAddresses(t), Options{Template: template})
	checkError(t, err)
	stopped, err := Add(directory, listFreeAddresses(t)[:1])
	checkError(t, err)
	runDaemons(t, nodes, func() {
		if _, err := Recover(loadConfig(t, stopped[0]), RecoverOptions{VoterCount: 3}); err == nil || !strings.Contains(err.Error(), "still runs") {
			t.Errorf("Recover beside running seeds = %v, expected a refusal", err)
		}
	})
}
