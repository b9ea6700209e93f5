package daemon

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// checkListenAddress returns an error if the daemon would listen on loopback although the other members use another
// address. Debian's /etc/hosts gives a machine's own name such an address. A name that does not resolve proves nothing.
func checkListenAddress(
	ctx context.Context, settings *config.Config, lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error),
) error {
	ctx, cancel := context.WithTimeout(ctx, remoteAnswerTimeout)
	defer cancel()
	resolveHost := func(address string) []netip.Addr {
		host, _, _ := net.SplitHostPort(address) // The configuration is checked.
		ips, _ := lookUp(ctx, "ip", host)
		return ips
	}
	if settings.Listen == "" {
		return nil
	}
	ips := resolveHost(settings.Listen)
	if len(ips) == 0 {
		return nil
	}
	bound := ips[max(0, slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() }))].Unmap()
	if !bound.IsLoopback() {
		return nil
	}
	for _, address := range append([]string{settings.Address}, settings.Seeds...) {
		if ips := resolveHost(cmp.Or(settings.AddressOverrides[address], address)); len(ips) > 0 && !slices.ContainsFunc(ips, netip.Addr.IsLoopback) {
			return fmt.Errorf("listen is %q, which is the loopback address %v, but the cluster uses %q: "+
				"correct /etc/hosts, or remove the host from listen", settings.Listen, bound, address)
		}
	}
	return nil
}
