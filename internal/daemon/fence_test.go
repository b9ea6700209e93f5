package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// flakyStorageAgent logs each "on". All its actions fail after the first "on", until the file "repaired" exists.
const flakyStorageAgent = `#!/bin/sh
cd "${0%/*}"
case $(sed -n 's/^action=//p') in
metadata) echo '<resource-agent name="storage"><actions><action name="on" automatic="1"/>
	<action name="off"/><action name="status"/></actions></resource-agent>' ;;
on) printf x >>log; [ "$(cat log)" = x ] || [ -e repaired ] ;;
*) [ -e repaired ] ;;
esac
`

func TestClientsWaitForUnfencingAndMetricFollowsDevice(t *testing.T) {
	directory := t.TempDir()
	agent, repairedPath := filepath.Join(directory, "agent"), filepath.Join(directory, "repaired")
	checkError(t, os.WriteFile(agent, []byte(flakyStorageAgent), 0o700))
	settings := createConfigs(t, 1)[0]
	settings.Fence.Devices = []config.FenceDevice{{Agent: agent}}
	settings.Fence.StatusInterval = 20 * time.Millisecond
	node := startDaemon(t, settings)
	waitForMetric := func(value string) {
		t.Helper()
		waitUntil(t, "the device's metric is "+value, func() bool {
			var text strings.Builder
			node.fencing.writeMetrics(metricWriter{&text})
			return strings.Contains(text.String(), `loftlock_fence_device_up{node="1",device="1"} `+value)
		})
	}
	waitUntil(t, "the unfencing after the admission has been retried", func() bool {
		log, _ := os.ReadFile(filepath.Join(directory, "log"))
		return len(log) >= 3
	})
	waitForMetric("0")
	select {
	case <-node.Ready():
		t.Fatal("the node serves clients although its unfencing fails")
	default:
	}
	checkError(t, os.WriteFile(repairedPath, nil, 0o600))
	waitForClose(t, "the node is ready", node.Ready())
	waitForMetric("1")
}
