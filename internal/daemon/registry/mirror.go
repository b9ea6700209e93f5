package registry

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// mirrorSuffix turns the path of the client socket into that of the mirror.
const mirrorSuffix = ".clients"

// maxSurvivorCount bounds the reads of /proc for each join request.
const maxSurvivorCount = 16

// OpenMirror starts the mirror beside socketPath, on which the caller must listen, and adds to the registry what
// a restore has made it forget. It must precede Add. If the data directory has not seen the mirror's last
// incarnation, it first calls handleRestore.
func (r *Registry) OpenMirror(socketPath string, handleRestore func() error) error {
	mirrored, err := readHistory(socketPath+mirrorSuffix, r.host)
	if err != nil {
		return err
	}
	if len(mirrored.predecessors) > 0 && !slices.Contains(r.predecessors, mirrored.predecessors[0]) &&
		!slices.Contains(r.unproven, mirrored.predecessors[0]) {
		if err := handleRestore(); err != nil {
			return err
		}
	}
	inheritedCount := len(r.inherited)
	flagValues := readFlagValues(socketPath + idleSuffix)
	r.saved = readSavedSessions(socketPath+savedSuffix, flagValues)
	r.savedSeals = readSavedSeals(socketPath+sealsSuffix, flagValues)
	removeIdleSessions(flagValues, mirrored.predecessors, &r.history, &mirrored)
	if hasRemoval := len(r.inherited) < inheritedCount; r.mergeHistory(mirrored) || hasRemoval {
		if err := r.createFile(); err != nil {
			return err
		}
	}
	mirror := &Registry{path: socketPath + mirrorSuffix, host: r.host, incarnation: r.incarnation, history: mirrored}
	if err := mirror.createFile(); err != nil {
		return err
	}
	r.mirror, r.idle = mirror, createIdleFile(socketPath+idleSuffix)
	r.sealFlag = r.createFlag(sealFlagSlot, 0)
	return nil
}

// mergeHistory adds the predecessors and the clients of newer, and reports whether h lacked any.
func (h *history) mergeHistory(newer history) (hasChanged bool) {
	incarnations, clients := subtractSlice(newer.predecessors, h.predecessors), subtractSlice(newer.inherited, h.inherited)
	h.predecessors, h.unproven = slices.Concat(incarnations, h.predecessors), subtractSlice(h.unproven, incarnations)
	h.beforeReboot = slices.Concat(subtractSlice(newer.beforeReboot, h.beforeReboot), h.beforeReboot)
	h.inherited = slices.Concat(h.inherited, clients)
	return len(incarnations)+len(clients) > 0
}

func subtractSlice[T comparable](items, excluded []T) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return slices.Contains(excluded, item) })
}

// RemoveMirror deletes the mirror beside socketPath, if there is one. No daemon may be running.
func RemoveMirror(socketPath string) error {
	if err := os.Remove(socketPath + mirrorSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListSurvivingClients returns the PIDs of the mirror's running clients of earlier incarnations, for the newest
// maxSurvivorCount sessions. incarnations has the newest one that served any of them, and its successors before the current one.
// It must follow OpenMirror, and is safe for concurrent use.
func (r *Registry) ListSurvivingClients() (pids []int32, incarnations []uint64) {
	var running []Session
	for _, session := range slices.Backward(r.mirror.ListInheritedSessions()) { // Each process is listed at its newest record.
		if len(running) < maxSurvivorCount && session.IsRunning() {
			running = append(running, session)
		}
	}
	if len(running) == 0 {
		return nil, nil
	}
	newest := running[0].Incarnation
	for _, process := range slices.Backward(selectRunning(running)) {
		pids = append(pids, process.PID)
	}
	successorCount := max(0, slices.Index(r.mirror.predecessors, newest))
	return pids, append([]uint64{newest}, r.mirror.predecessors[:successorCount]...)
}

// HasRebooted reports whether the previous incarnation ran under another boot ID.
func (r *Registry) HasRebooted() bool { return r.hasRebooted }
