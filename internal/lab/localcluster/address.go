package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"golang.org/x/sys/unix"
)

// reservation keeps a TCP address from other programs while no daemon listens
// on it. It is a socket that is bound with SO_REUSEADDR and does not listen: the
// kernel never picks its port for another socket, still lets the daemon bind it
// explicitly, and refuses connections while the daemon is down.
type reservation struct {
	address    netip.AddrPort
	descriptor int
}

// chooseAddresses returns one loopback address per node, with port 0. Distinct
// hosts give each node its own range of ephemeral ports and let a proxy tell
// which node has connected.
func chooseAddresses(nodeCount int) []netip.AddrPort {
	network := byte(1 + rand.IntN(254))
	addresses := make([]netip.AddrPort, nodeCount)
	for index := range addresses {
		number := index + 1
		addresses[index] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, network, byte(number >> 8), byte(number)}),
			0)
	}
	return addresses
}

// reserveAddress reserves preferred, or a free port on its host if its port is 0 or taken.
func reserveAddress(preferred netip.AddrPort) (reservation, error) {
	reserved, err := bindAddress(preferred)
	if errors.Is(err, unix.EADDRINUSE) {
		reserved, err = bindAddress(netip.AddrPortFrom(preferred.Addr(), 0))
	}
	if err != nil {
		return reservation{}, fmt.Errorf("reserve a port on %s: %w", preferred.Addr(), err)
	}
	return reserved, nil
}

func bindAddress(address netip.AddrPort) (reservation, error) {
	if !address.Addr().Is4() || !address.Addr().IsLoopback() {
		return reservation{}, errors.New("not an IPv4 loopback address")
	}
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return reservation{}, err
	}
	err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	if err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	}
	var bound unix.Sockaddr
	if err == nil {
		bound, err = unix.Getsockname(descriptor)
	}
	boundInet, ok := bound.(*unix.SockaddrInet4)
	if !ok {
		return reservation{}, errors.Join(err, unix.Close(descriptor))
	}
	return reservation{netip.AddrPortFrom(address.Addr(), uint16(boundInet.Port)), descriptor}, nil
}

func (r reservation) release() error { return unix.Close(r.descriptor) }
