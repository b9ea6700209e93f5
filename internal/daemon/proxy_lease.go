package daemon

import "github.com/lofthouse-pictures/loftlock/internal/wire"

// publishProxyLease tells an owner that continues while no daemon runs for how long it may wait for the next one.
// It does the same for a client that misses its leases because its socket is full.
func (d *Daemon) publishProxyLease() {
	var socketInodes []uint32
	for _, p := range d.proxies {
		if p.isEstablished() && p.origins == nil {
			socketInodes = append(socketInodes, p.session.Socket.Inode)
		}
	}
	for c := range d.clients {
		if c.connection != nil && c.connection.IsBlocked() && c.canSaveLocks() && c.socket.Inode != 0 {
			socketInodes = append(socketInodes, c.socket.Inode)
		}
	}
	if len(socketInodes) == 0 && !d.mayHaveLeaseFile {
		return
	}
	var content []byte
	if d.mayHaveLeaseFile = len(socketInodes) > 0; d.mayHaveLeaseFile {
		content = wire.EncodeProxyLease(d.leaseDeadline, socketInodes)
	}
	d.publishFile(&d.leaseFile, wire.ProxyLeaseSuffix, content)
}
