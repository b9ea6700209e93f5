package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

// A client that has locks under the method "agent" may leave it to the fence to stop its writes, as the mappings of a
// mount with --passthrough do. A daemon with the method "lease" must not continue such locks.

// agentFencingSuffix names an empty file beside the socket, which exists if the latest daemon had the method "agent".
const agentFencingSuffix = ".agent-fencing"

// checkFenceMethod returns an error if settings would remove the fence on which the clients in the node's registry rely.
func checkFenceMethod(settings *config.Config) error {
	if _, err := os.Stat(settings.Socket.Path + agentFencingSuffix); err != nil || settings.Fence.Method != fence.MethodLease {
		return nil //nolint:nilerr // No client has had an agent.
	}
	snapshot, err := registry.Read(settings.DataDirectory)
	if err != nil {
		return fmt.Errorf(`fence.method has changed to "lease", and the clients that rely on "agent" are unknown: %w`, err)
	}
	var pids []int32
	for _, process := range append(snapshot.Clients, snapshot.InheritedClients...) {
		pids = append(pids, process.PID)
	}
	if len(pids) == 0 {
		return nil
	}
	return fmt.Errorf(`fence.method has changed to "lease", which would not stop the processes %v that have taken locks under "agent": `+
		"restore the method, and drain the node or end them before you change it", pids)
}

// recordFenceMethod must follow checkFenceMethod, and precede the first grant.
func recordFenceMethod(settings *config.Config) error {
	path := settings.Socket.Path + agentFencingSuffix
	if settings.Fence.Method == fence.MethodAgent {
		return os.WriteFile(path, nil, 0o600)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
