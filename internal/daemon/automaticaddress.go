package daemon

import "github.com/lofthouse-pictures/loftlock/internal/config"

// recordAutomaticAddress keeps the address with which the node has joined for its next daemon.
func (d *Daemon) recordAutomaticAddress() {
	if d.loadedConfig.Address == config.Automatic {
		d.publishFile(&d.addressFile, config.AddressFileSuffix, []byte(d.config.Address))
	}
}

// removeAutomaticAddress lets the next daemon select its address anew, unless it could succeed this one or its predecessor.
func (d *Daemon) removeAutomaticAddress() {
	if d.isStopped && !d.leavesLocks && !d.replay.isActive() {
		d.logCloseError(replacePublicFile(d.config.Socket.Path+config.AddressFileSuffix, nil))
	}
}
