package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
)

// Hosts spreads a cluster over several machines. Each runs a supervisor with the same options, apart from Local.
type Hosts struct {
	// Servers and Workers name the machines of each role. The nodes of a role form consecutive parts of nearly equal
	// size, one for each of its machines. A machine may be in both lists.
	Servers, Workers []string
	// Local names this machine.
	Local string
	// FirstPort is the port of node 1. Node K listens on FirstPort + K - 1.
	FirstPort int
	// KeyFile holds the cluster key.
	KeyFile string
}

// IsSet reports whether the cluster has several machines.
func (h *Hosts) IsSet() bool { return len(h.Servers)+len(h.Workers) > 0 || h.Local != "" }

// Validate checks h for a cluster with topology.
func (h *Hosts) Validate(topology Topology) error {
	switch lastPort := h.FirstPort + topology.NodeCount - 1; {
	case len(h.Servers) < 1 || len(h.Servers) > topology.CountServers():
		return fmt.Errorf("there are %d server hosts: expected 1 to %d, the number of servers",
			len(h.Servers), topology.CountServers())
	case len(h.Workers) < min(1, topology.WorkerCount) || len(h.Workers) > topology.WorkerCount:
		return fmt.Errorf("there are %d worker hosts: expected %d to %d, the number of workers",
			len(h.Workers), min(1, topology.WorkerCount), topology.WorkerCount)
	case !slices.Contains(h.Servers, h.Local) && !slices.Contains(h.Workers, h.Local):
		return fmt.Errorf("this machine's host %q is neither a server host nor a worker host", h.Local)
	case h.FirstPort < 1 || lastPort > math.MaxUint16:
		return fmt.Errorf("the ports %d to %d are outside 1 to %d", h.FirstPort, lastPort, math.MaxUint16)
	case h.KeyFile == "":
		return errors.New("a cluster on several machines needs a key file")
	}
	return nil
}

// GetHost returns the machine of node number, or "" if the cluster has only one.
func (h *Hosts) GetHost(topology Topology, number int) string {
	switch {
	case !h.IsSet():
		return ""
	case topology.IsWorker(number):
		return h.Workers[getPartIndex(number-1-topology.CountServers(), topology.WorkerCount, len(h.Workers))]
	}
	return h.Servers[getPartIndex(number-1, topology.CountServers(), len(h.Servers))]
}

// resolveAddresses returns the address of each node, by node number minus 1.
func (h *Hosts) resolveAddresses(ctx context.Context, topology Topology) ([]netip.AddrPort, error) {
	hostAddresses, addresses := make(map[string]netip.Addr), make([]netip.AddrPort, topology.NodeCount)
	for index := range addresses {
		host := h.GetHost(topology, index+1)
		if !hostAddresses[host].IsValid() {
			resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
			if err != nil {
				return nil, fmt.Errorf("resolve the host of node %d: %w", index+1, err)
			}
			hostAddresses[host] = resolved[0].Unmap()
		}
		addresses[index] = netip.AddrPortFrom(hostAddresses[host], uint16(h.FirstPort+index))
	}
	return addresses, nil
}
