package daemon

import (
	"os"
	"strconv"
)

// drainRecordSuffix names a file beside the socket, with the incarnation that an operator has told to drain.
const drainRecordSuffix = ".drain"

// startLastingDrain starts a drain that a successor continues.
func (d *Daemon) startLastingDrain() {
	if d.isRestartable {
		d.publishFile(&d.drainFile, drainRecordSuffix, strconv.AppendUint(nil, d.incarnation, 10))
	}
	d.startDrain()
}

// continuePreviousDrain follows the replay.
func (d *Daemon) continuePreviousDrain() {
	if d.replay.predecessor == d.drainedIncarnation {
		d.startLastingDrain()
	}
}

// cancelPreviousDrain reports whether continuePreviousDrain might still have started a drain.
func (d *Daemon) cancelPreviousDrain() bool {
	isPending := d.replay.phase == replayUndecided || d.replay.isActive() && d.replay.predecessor == d.drainedIncarnation
	if d.drainedIncarnation == 0 || !isPending {
		return false
	}
	d.drainedIncarnation = 0
	d.publishFile(&d.drainFile, drainRecordSuffix, nil)
	return true
}

// readDrainRecord precedes the start of the loop.
func (d *Daemon) readDrainRecord() {
	content, _ := os.ReadFile(d.config.Socket.Path + drainRecordSuffix)
	d.drainedIncarnation, _ = strconv.ParseUint(string(content), 10, 64) // Zero is no incarnation.
}
