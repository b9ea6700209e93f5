package transport

import (
	"context"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"
)

// enterFirewallNamespace reports whether this process has its own network namespace, in which it has added rule
// to the nftables hook. Otherwise it runs the test in a child process that has one.
func enterFirewallNamespace(t *testing.T, hook, rule string) bool {
	const variable = "LOFTLOCK_TEST_FIREWALL_NAMESPACE"
	setup := exec.CommandContext(t.Context(), "sh", "-ec", `ip link set lo up; nft "$0"`,
		"table ip fault { chain rules { type filter hook "+hook+" priority 0; "+rule+"; }; }")
	if os.Getenv(variable) != "" {
		if output, err := setup.CombinedOutput(); err != nil {
			t.Fatalf("add the firewall rule: %v: %s", err, output)
		}
		return true
	}
	setup.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if output, err := setup.CombinedOutput(); err != nil {
		t.Skipf("needs root, iproute2 and nftables: %v: %s", err, output)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env, child.SysProcAttr = append(os.Environ(), variable+"=1"), setup.SysProcAttr
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return false
}

func TestFirewallRuleShowsTheFaultyEnd(t *testing.T) {
	for name, test := range map[string]struct{ hook, rule string }{
		"inbound-drop":    {"input", "ip saddr 127.0.7.2 ip daddr 127.0.7.1 drop"},
		"inbound-reject":  {"input", "ip saddr 127.0.7.2 ip daddr 127.0.7.1 meta l4proto tcp reject"},
		"outbound-drop":   {"output", "ip saddr 127.0.7.1 ip daddr 127.0.7.2 meta l4proto tcp drop"},
		"outbound-reject": {"output", "ip saddr 127.0.7.1 ip daddr 127.0.7.2 meta l4proto tcp reject"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !enterFirewallNamespace(t, test.hook, test.rule) {
				return
			}
			faulty, healthy := listenForTest(t, Options{ListenAddress: "127.0.7.1:0"}), listenForTest(t, Options{ListenAddress: "127.0.7.2:0"})
			faultyAddress, healthyAddress := faulty.Addr().String(), healthy.Addr().String()
			var dialers sync.WaitGroup
			defer dialers.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), messengerTestTimeout)
			defer cancel()
			for dialer, address := range map[*Transport]string{faulty: healthyAddress, healthy: faultyAddress} {
				dialers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(maxRedialDelay) {
						if _, err := dialer.connectSocket(ctx, address, connectTimeout, 0); err == nil {
							t.Errorf("a dial of %s has passed the rule", address)
						}
					}
				})
			}
			isFaultShown := func(suspect, other *Transport) bool {
				isUnsent, _ := suspect.ExamineHandshakes(other.Addr().String())
				_, isUnanswered := other.ExamineHandshakes(suspect.Addr().String())
				return isUnsent || isUnanswered
			}
			for !isFaultShown(faulty, healthy) || isFaultShown(healthy, faulty) {
				if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
					t.Fatal("expected evidence only against the faulty end")
				}
			}
		})
	}
}
