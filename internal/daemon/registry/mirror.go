package registry

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// mirrorSuffix turns the path of the client socket into that of the mirror.
const mirrorSuffix = ".clients"

// OpenMirror starts the mirror beside socketPath, on which the caller must listen. It must precede Add.
func (r *Registry) OpenMirror(socketPath string) (err error) {
	r.mirror, err = openFile(socketPath+mirrorSuffix, r.incarnation)
	return err
}

// RemoveMirror deletes the mirror beside socketPath, if there is one. No daemon may be running.
func RemoveMirror(socketPath string) error {
	if err := os.Remove(socketPath + mirrorSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListSurvivingClients returns the PIDs of the mirror's running clients of earlier incarnations.
// incarnations has the newest one that served any of them, and its successors before the current one.
// It must follow OpenMirror, and is safe for concurrent use.
func (r *Registry) ListSurvivingClients() (pids []int32, incarnations []uint64) {
	running := selectRunningRecords(r.mirror.inherited)
	if len(running) == 0 {
		return nil, nil
	}
	for _, record := range running {
		pids = append(pids, record.process.PID)
	}
	newest := running[len(running)-1].incarnation
	successorCount := max(0, slices.Index(r.mirror.predecessors, newest))
	return pids, append([]uint64{newest}, r.mirror.predecessors[:successorCount]...)
}
