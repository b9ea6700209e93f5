package daemon

import (
	"encoding/json"
	"os"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
)

// A successor whose memory_cap could not hold the replay keeps its predecessor's cap, as a reload does.

const (
	memoryRecordSuffix = ".memory"
	// The record is replaced once the locks' memory has changed by 1/memoryChangeDivisor.
	memoryChangeDivisor = 16
)

// memoryRecord has the arguments of CheckReplayMemory. Later releases decode it with encoding/json.
type memoryRecord struct {
	Incarnation              uint64
	CapBytes, RequesterBytes int64
	PeerCaps                 []int64
}

// recordMemoryUsage follows each renewal, and with isFinal the end of the loop.
func (d *Daemon) recordMemoryUsage(isFinal bool) {
	if !d.isRestartable || d.replay.isPending() {
		return
	}
	next := memoryRecord{Incarnation: d.incarnation, CapBytes: d.capBytes.Load(), RequesterBytes: d.engine.GetStatistics().RequesterBytes}
	for index := range d.view.Members {
		if member := &d.view.Members[index]; member.Node != d.config.Node && member.Successor == 0 {
			next.PeerCaps = append(next.PeerCaps, member.CapBytes)
		}
	}
	last := &d.memoryRecord
	changeBytes := max(next.RequesterBytes-last.RequesterBytes, last.RequesterBytes-next.RequesterBytes)
	if isFinal || next.CapBytes != last.CapBytes || !slices.Equal(next.PeerCaps, last.PeerCaps) ||
		changeBytes > last.RequesterBytes/memoryChangeDivisor {
		*last = next
		content, _ := json.Marshal(next) // Integers cannot fail.
		d.publishFile(&d.memoryFile, memoryRecordSuffix, content)
	}
}

// keepCapForReplay precedes the join.
func (d *Daemon) keepCapForReplay() {
	var previous memoryRecord
	content, _ := os.ReadFile(d.config.Socket.Path + memoryRecordSuffix) // Without it, the configured cap applies.
	capBytes := d.capBytes.Load()
	if json.Unmarshal(content, &previous) != nil || capBytes >= previous.CapBytes || !d.expectsResumptions() ||
		!slices.Contains(d.registry.ListReplaceableIncarnations(), previous.Incarnation) {
		return
	}
	if err := CheckReplayMemory(capBytes, append(previous.PeerCaps, capBytes), previous.RequesterBytes); err != nil {
		d.logger.Error("keeping the previous daemon's memory_cap, because the configured one would lose the clients' locks",
			"memory_cap", bytesize.Size(previous.CapBytes).String(), "error", err)
		d.setMemoryCap(previous.CapBytes)
	}
}
