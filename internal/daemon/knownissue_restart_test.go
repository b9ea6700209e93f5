package daemon

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The successor evicts a stopped client that <socket>.locks lacks. That file is limited to 1/400 of the cap.
func TestPlannedRestartSavesLocksOfLargeClient(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the saved locks lack")
	const lockCount = 400
	settings := createConfigs(t, 1)[0]
	node := startRestartableDaemon(t, settings)
	client := dialDaemon(t, node)
	client.sendRequest(wire.Request{Type: wire.RequestHello, MinVersion: 1, MaxVersion: wire.MaxClientVersion})
	client.expectEvent(wire.EventWelcome)
	prefix := "/" + strings.Repeat("a", 500) + "/frame."
	for index := range lockCount {
		client.acquireLock(fmt.Sprint(prefix, index))
	}
	node.Terminate()
	checkError(t, waitForExit(t, node))
	content, _ := os.ReadFile(settings.Socket.Path + ".locks") // It does not exist without a saved client.
	if count := bytes.Count(content, []byte(prefix)); count < lockCount {
		t.Errorf("the saved locks lack %d of the client's %d", lockCount-count, lockCount)
	}
}
