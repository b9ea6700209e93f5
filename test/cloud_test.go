package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testprocess"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
)

// cloudWorker is a machine that runs packaging/cloud/worker.toml.
type cloudWorker struct {
	cluster  *testCluster
	settings *config.Config
	daemon   *exec.Cmd
	exited   <-chan struct{}
}

func (c *testCluster) startCloudWorker(machineID, agent string) *cloudWorker {
	c.t.Helper()
	settings, err := config.Load("../packaging/cloud/worker.toml")
	c.require(err)
	server, err := config.Load(c.GetConfigPath(1))
	c.require(err)
	directory := c.t.TempDir()
	settings.Seeds, settings.KeyFile, settings.FailureTimeout = server.Seeds, server.KeyFile, server.FailureTimeout
	settings.Listen, settings.Metrics.Listen, settings.HighPriority, settings.MemoryCap = "127.0.0.1:0", "", false, server.MemoryCap
	settings.DataDirectory, settings.Socket.Path = filepath.Join(directory, "data"), filepath.Join(directory, "socket")
	settings.Fence.MachineIDFile, settings.Fence.Devices[0].Agent = filepath.Join(directory, "instance-id"), agent
	c.require(os.WriteFile(settings.Fence.MachineIDFile, []byte(machineID+"\n"), 0o600))
	c.require(settings.Write(filepath.Join(directory, config.FileName)))
	w := &cloudWorker{cluster: c, settings: settings}
	w.startDaemon()
	return w
}

func (w *cloudWorker) startDaemon() {
	w.daemon = exec.Command(w.cluster.GetBinary(), "serve", "--config", filepath.Join(filepath.Dir(w.settings.Socket.Path), config.FileName))
	w.daemon.Stderr = w.cluster.t.Output()
	w.exited = testprocess.Start(w.cluster.t, w.daemon)
}

func (w *cloudWorker) killDaemon() {
	w.cluster.require(w.daemon.Process.Kill())
	<-w.exited
}

func (w *cloudWorker) lock(target loftlock.Resource) (client *loftlock.Client, lock *loftlock.Lock) {
	c := w.cluster
	c.t.Helper()
	var err error
	c.waitUntil("the worker accepts clients", func() bool {
		client, err = loftlock.Dial(c.newContext(), w.settings.Socket.Path)
		return err == nil
	})
	c.t.Cleanup(func() { _ = client.Close() })
	lock, err = client.Lock(c.newContext(), target, loftlock.EX)
	c.require(err)
	return client, lock
}

// startPreemptionUnit runs the command of loftlock-preemption.service.
func (w *cloudWorker) startPreemptionUnit(checkProgram string) {
	unit, err := os.ReadFile("../packaging/systemd/loftlock-preemption.service")
	w.cluster.require(err)
	script := regexp.MustCompile(`(?m)^ExecStart=/bin/sh -c '(.*)'$`).FindSubmatch(unit)[1]
	command := exec.Command("/bin/sh", "-c", strings.NewReplacer("$$", "$", "/usr/bin/loftlock", w.cluster.GetBinary()).Replace(string(script)))
	command.Env = append(os.Environ(), "CHECK_PROGRAM="+checkProgram, "LOFTLOCK_SOCKET="+w.settings.Socket.Path)
	testprocess.Start(w.cluster.t, command)
}

func TestWorkersOfOneImageRestartDrainAndAreFenced(t *testing.T) {
	directory := t.TempDir()
	fenceLog, notice := filepath.Join(directory, "fenced"), filepath.Join(directory, "notice")
	agent := writeScript(t, `echo "$*" >>`+fenceLog)
	c := startCluster(t, localcluster.Options{
		NodeCount: 3, FailureTimeout: membership.DefaultFailureTimeout,
		Settings: map[string]any{"fence.allow": []config.FenceCommand{{Agent: agent, Arguments: []string{"{machine_id}"}}}},
	})
	preempted, deleted := c.startCloudWorker("i-1", agent), c.startCloudWorker("i-2", agent)
	client, lock := preempted.lock(newResource("first"))
	otherClient, _ := deleted.lock(newResource("second"))
	if node := client.Node(); min(node, otherClient.Node()) < membership.FirstAutomaticNode || node == otherClient.Node() {
		t.Fatalf("the workers are nodes %d and %d, expected distinct automatic numbers", node, otherClient.Node())
	}
	events, err := client.WatchMembership(t.Context())
	c.require(err)

	preempted.killDaemon()
	preempted.startDaemon()
	c.requireRetained(lock, newResource("first"), 1)
	deleted.killDaemon()
	c.lock(1, newResource("second"), loftlock.EX)
	var types []string
	c.waitUntil("the restarted worker's client has learned of the fence", func() bool {
		select {
		case event := <-events:
			if event.Node == otherClient.Node() && event.Type != "joined" || event.Node == client.Node() {
				types = append(types, event.Type)
			}
		default:
		}
		return slices.Contains(types, "fenced") && slices.Contains(types, "replaced")
	})
	if slices.Sort(types); !slices.Equal(types, []string{"fenced", "joined", "replaced"}) {
		t.Errorf("the client has seen the events %q, expected one of each type but \"left\"", types)
	}

	preempted.killDaemon()
	c.require(os.RemoveAll(preempted.settings.DataDirectory)) // The next daemon has no stored number.
	preempted.startDaemon()
	c.waitUntil("the next daemon has adopted the lock", func() bool {
		select {
		case event := <-events:
			return event.Type == "replaced"
		default:
			return false
		}
	})
	preempted.startPreemptionUnit(writeScript(t, "test -e "+notice))
	c.require(os.WriteFile(notice, nil, 0o600))
	c.requireRetained(lock, newResource("first"), 1)
	c.unlock(lock)
	c.waitUntilMembers(1, 2, 3)
	if content, err := os.ReadFile(fenceLog); err != nil || strings.Trim(strings.ReplaceAll(string(content), "i-2", ""), "\n") != "" {
		t.Errorf("the agent has fenced %q (error %v), expected only i-2", content, err)
	}
}
