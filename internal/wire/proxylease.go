package wire

import (
	"encoding/binary"
	"time"
)

// ProxyLeaseSuffix turns the path of the client socket into that of a file with the node's lease. It is for the clients
// that have missed a restart, and whose locks the daemon keeps: they have no connection on which to get EventLease.
// It also lists those whose socket is full.
const ProxyLeaseSuffix = ".lease"

// EncodeProxyLease returns the content of that file. socketInodes are those of the clients' ends of their old connections.
func EncodeProxyLease(deadline time.Duration, socketInodes []uint32) []byte {
	content := binary.LittleEndian.AppendUint64(nil, uint64(deadline))
	for _, inode := range socketInodes {
		content = binary.LittleEndian.AppendUint32(content, inode)
	}
	return content
}

// DecodeProxyLease returns the deadline in content, on the daemon's clock, or zero unless it covers socketInode.
func DecodeProxyLease(content []byte, socketInode uint32) time.Duration {
	for offset := 8; offset+4 <= len(content); offset += 4 {
		if binary.LittleEndian.Uint32(content[offset:]) == socketInode {
			return time.Duration(binary.LittleEndian.Uint64(content))
		}
	}
	return 0
}
