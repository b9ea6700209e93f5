package daemon

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
)

// A daemon saves the locks of its clients for a proxy (proxy.go): those of all clients when it exits for a restart,
// and for the case of a crash those of each stalled client, which has stopped reading its socket.

const (
	// The file takes 1/capPerSavedByte of the cap, within two bounds, and its encoding up to four times as much heap.
	// A lock takes minReplayLength and its name.
	capPerSavedByte = 400
	minSavedBytes   = 128 << 10
	maxSavedBytes   = 4 << 20
	minReplayLength = 65
	// A client is stalled once stalledLeaseCount renewals have found unread events, without a change of its locks.
	stalledLeaseCount = 2
	// An exit waits for the file for failure_timeout divided by saveTimeoutDivisor.
	saveTimeoutDivisor = 20
)

// computeSaveLimit returns the most bytes of one file.
func (d *Daemon) computeSaveLimit() int {
	return int(min(max(d.capBytes.Load()/capPerSavedByte, minSavedBytes), maxSavedBytes))
}

func (c *client) canSaveLocks() bool {
	return c.token != 0 && c.mount == nil && c.hasSession && c.hasLockState() && !c.isDisconnected && !c.isOutputClosed &&
		c.resumption.phase == resumptionNone
}

// discardSavedLocks precedes each change of the client's locks and requests.
func (c *client) discardSavedLocks() {
	if c.unreadLeaseCount != 0 {
		c.unreadLeaseCount = 0
		c.idleFlag.Clear()
	}
}

// saveStalledClients precedes the sending of a lease.
func (d *Daemon) saveStalledClients() {
	for c := range d.clients {
		switch {
		case !c.canSaveLocks() || c.proxy == nil && !c.connection.HasUnreadOutput():
			c.discardSavedLocks()
		case c.unreadLeaseCount < stalledLeaseCount:
			c.unreadLeaseCount++
			d.needsSave = d.needsSave || c.unreadLeaseCount == stalledLeaseCount
		}
	}
	d.startNeededSave()
}

// startNeededSave leaves the save to the next lease while an earlier one is pending.
func (d *Daemon) startNeededSave() {
	if d.needsSave && d.pendingSaveCount.Load() == 0 {
		d.needsSave = false
		d.startSave(false)
	}
}

// saveProxies follows the replay, since their owners are known to be stalled.
func (d *Daemon) saveProxies() {
	for _, p := range d.proxies {
		p.client.unreadLeaseCount = stalledLeaseCount
	}
	if len(d.proxies) > 0 {
		d.needsSave = false
		d.startSave(false)
	}
}

// startSave saves the stalled clients, or all if isFinal says that the loop has ended. It closes the result when done.
func (d *Daemon) startSave(isFinal bool) <-chan struct{} {
	var clients []*client
	for c := range d.clients {
		if c.canSaveLocks() && (isFinal || c.unreadLeaseCount == stalledLeaseCount) {
			clients = append(clients, c)
		}
	}
	countReplays := func(c *client) int { return c.heldCount + c.pending.count }
	slices.SortFunc(clients, func(a, b *client) int {
		return cmp.Or(cmp.Compare(b.unreadLeaseCount, a.unreadLeaseCount), countReplays(a)-countReplays(b))
	})
	var sessions []registry.SavedSession
	remainingBytes := d.computeSaveLimit()
	for _, c := range clients {
		if c.heldCount*minReplayLength > remainingBytes {
			continue
		}
		replays, isComplete := d.engine.AppendReplays(nil, c.session, remainingBytes)
		if !isComplete {
			remainingBytes /= 2 // That bounds the work of all failures.
			continue
		}
		remainingBytes -= len(replays)
		saved := registry.SavedSession{Token: c.token, ClientToken: c.token, Replays: replays}
		if c.proxy != nil {
			saved.ClientToken, saved.ClientHandles = c.proxy.token, c.proxy.mapClientHandles()
			remainingBytes -= c.proxy.saveOrigins(&saved)
		} else {
			saved.FailureTimeout = d.config.FailureTimeout
		}
		if !isFinal {
			saved.Stamp = rand.Uint64() | 1
			c.idleFlag.SetStamp(saved.Stamp)
		}
		sessions = append(sessions, saved)
	}
	done := make(chan struct{})
	d.pendingSaveCount.Add(1)
	d.updateRegistryQueue(func(queue *registryQueue) {
		queue.removals = append(queue.removals, func() error {
			if err := registry.SaveSessions(d.config.Socket.Path, sessions); err != nil {
				d.logger.Warn("cannot save the locks of clients that may be stopped during a restart", "error", err)
			}
			d.pendingSaveCount.Add(-1)
			close(done)
			return nil
		})
	})
	return done
}

// saveAllClients follows the end of the loop, and precedes the disconnection, from which the clients' timeout counts.
func (d *Daemon) saveAllClients() {
	if !d.leavesLocks {
		return
	}
	d.mutex.Lock()
	d.recordMemoryUsage(true)
	if d.engine != nil && d.engine.CountSeals() > 0 {
		d.startSealSave(0) // The queue writes the files in order.
	}
	done := d.startSave(true)
	d.mutex.Unlock()
	select {
	case <-done:
	case <-time.After(d.config.FailureTimeout / saveTimeoutDivisor):
	}
}
