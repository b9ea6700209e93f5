package daemon

import (
	"context"
	"net/netip"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

func TestLoopbackListenAddressNeedsLoopbackCluster(t *testing.T) {
	lookUp := func(_ context.Context, _, host string) ([]netip.Addr, error) {
		ip, err := netip.ParseAddr(strings.NewReplacer("own", "127.0.1.1", "peer", "192.0.2.1").Replace(host))
		if err != nil {
			return nil, err
		}
		return []netip.Addr{ip}, nil
	}
	for _, test := range []struct {
		listen, address, seed string
		isRefused             bool
	}{
		{"own:1", "192.0.2.4:1", "unknown:1", true},
		{"own:1", "own:1", "peer:1", true},
		{"own:1", "own:1", "127.0.0.2:1", false},
		{"own:1", "own:1", "unknown:1", false},
		{":1", "own:1", "peer:1", false},
		{"192.0.2.4:1", "own:1", "peer:1", false},
	} {
		settings := &config.Config{Listen: test.listen, Address: test.address, Seeds: []string{test.seed}}
		if err := checkListenAddress(t.Context(), settings, lookUp); (err != nil) != test.isRefused {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}
