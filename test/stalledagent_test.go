package test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// The agent could otherwise power off its target after another coordinator has fenced and readmitted that.
func TestAgentOfStalledCoordinatorIsKilled(t *testing.T) {
	if _, err := exec.LookPath("timeout"); err != nil {
		t.Skip("the watchdog needs the program timeout")
	}
	directory := t.TempDir()
	agentPath, daemonPath := filepath.Join(directory, "agent"), filepath.Join(directory, "daemon")
	agent := writeScript(t, "mkdir "+directory+"/first || exit 0\necho $PPID >"+daemonPath+"\necho $$ >"+agentPath+"\nexec sleep 600")
	c := startCluster(t, localcluster.Options{NodeCount: 4, Settings: map[string]any{"fence.device": []any{map[string]any{"agent": agent}}}})
	c.require(c.KillNode(4))
	agentPID, daemonPID := c.waitForPID(agentPath), c.waitForPID(daemonPath)
	for _, node := range c.listNodes(4) {
		if c.GetPID(node) == daemonPID {
			c.require(c.PauseNode(node))
			defer func() { c.require(c.KillNode(node)) }()
		}
	}
	c.waitUntil("the agent has ended", func() bool { return !isProcessRunning(agentPID) })
}
