package daemon

import (
	"os"
	"strconv"
)

// drainRecordSuffix names a file beside the socket, with the incarnation that an operator has told to drain.
const drainRecordSuffix = ".drain"

// startLastingDrain starts a drain that a successor continues.
func (r *drainer) startLastingDrain() {
	d := r.daemon
	if d.isRestartable {
		d.publishFile(&r.recordFile, drainRecordSuffix, strconv.AppendUint(nil, d.incarnation, 10))
	}
	r.startDrain()
}

// continuePreviousDrain follows the replay.
func (r *drainer) continuePreviousDrain() {
	if r.daemon.replay.predecessor == r.drainedIncarnation {
		r.startLastingDrain()
	}
}

// cancelPreviousDrain reports whether continuePreviousDrain might still have started a drain.
func (r *drainer) cancelPreviousDrain() bool {
	d := r.daemon
	isPending := d.replay.phase == replayUndecided || d.replay.isActive() && d.replay.predecessor == r.drainedIncarnation
	if r.drainedIncarnation == 0 || !isPending {
		return false
	}
	r.drainedIncarnation = 0
	d.publishFile(&r.recordFile, drainRecordSuffix, nil)
	return true
}

// readRecord precedes the start of the loop.
func (r *drainer) readRecord() {
	content, _ := os.ReadFile(r.daemon.config.Socket.Path + drainRecordSuffix)
	r.drainedIncarnation, _ = strconv.ParseUint(string(content), 10, 64) // Zero is no incarnation.
}
