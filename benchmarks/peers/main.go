// Command peers measures Loftlock, Valkey, PostgreSQL and etcd in one run, on the
// same cores and with the same requests. README.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	allSystems       = "loftlock,loftlock-delegated,loftlock-cached,valkey,valkey-sharded,postgresql,etcd"
	allDistributions = "zipf,uniform,zipf-95%-shared,zipf-all-shared"
	// defaultWarmup outlasts the second for which a Loftlock daemon favors the last trial's unpipelined clients.
	defaultWarmup = 1100 * time.Millisecond
	// maxDepth keeps a connection's unread answers within its socket buffers.
	maxDepth = 1024
	// maxUtilization is the share of its saturated rate that a system is offered at most.
	maxUtilization = 0.7
)

// options holds the command's flags.
type options struct {
	Systems         string        `json:"systems"`
	Distributions   string        `json:"distributions"`
	ServerCPUs      string        `json:"server_cpus"`
	ClientCPUs      string        `json:"client_cpus"`
	NodeCount       int           `json:"node_count"`
	ConnectionCount int           `json:"connection_count"`
	Depth           int           `json:"depth"`
	NameCount       int           `json:"name_count"`
	Rate            float64       `json:"rate"`
	Seed            uint64        `json:"seed"`
	RoundCount      int           `json:"round_count"`
	Warmup          time.Duration `json:"warmup_nanoseconds"`
	Duration        time.Duration `json:"duration_nanoseconds"`
	jsonPath        string
}

func parseOptions() options {
	var o options
	flag.StringVar(&o.Systems, "systems", allSystems, "the systems to measure")
	flag.StringVar(&o.Distributions, "distributions", allDistributions, "the loads to measure")
	flag.StringVar(&o.ServerCPUs, "server-cpus", "", "taskset `list` for the servers (default: the first half of the allowed CPUs, at most 4)")
	flag.StringVar(&o.ClientCPUs, "client-cpus", "", "taskset `list` for the load (default: the next ones, at most 8)")
	flag.IntVar(&o.NodeCount, "nodes", 4, "Loftlock nodes, and servers of valkey-sharded")
	flag.IntVar(&o.ConnectionCount, "connections", 8, "clients, each with its own connection")
	flag.IntVar(&o.Depth, "depth", 128, "unanswered requests per client")
	flag.IntVar(&o.NameCount, "names", 1_000_000, "number of names")
	flag.Float64Var(&o.Rate, "rate", 250_000, "open-loop operations per second, half of them acquires")
	flag.Uint64Var(&o.Seed, "seed", 1, "seed of the names' ranks, the requests and their times")
	flag.IntVar(&o.RoundCount, "rounds", 3, "repetitions, in which the systems alternate")
	flag.DurationVar(&o.Warmup, "warmup", defaultWarmup, "unmeasured load before each measurement")
	flag.DurationVar(&o.Duration, "duration", 2500*time.Millisecond, "length of each measurement")
	flag.StringVar(&o.jsonPath, "json", "", "write the JSON to this `file` instead of after the tables")
	flag.Parse()
	return o
}

func (o *options) validate() error {
	for name := range strings.SplitSeq(o.Systems, ",") {
		if starters[name] == nil {
			return fmt.Errorf("system %q is unknown: expected one of %s", name, allSystems)
		}
	}
	for name := range strings.SplitSeq(o.Distributions, ",") {
		if _, isKnown := distributions[name]; !isKnown {
			return fmt.Errorf("distribution %q is unknown: expected one of %s", name, allDistributions)
		}
	}
	switch {
	case o.Depth < 1 || o.Depth > maxDepth:
		return fmt.Errorf("-depth is %d: expected 1 to %d", o.Depth, maxDepth)
	case o.NodeCount < 3 || o.ConnectionCount < o.NodeCount:
		return fmt.Errorf("-nodes is %d: expected 3 to -connections, which is %d", o.NodeCount, o.ConnectionCount)
	case o.NameCount < 2*o.ConnectionCount*(o.Depth+heldLockCount):
		return fmt.Errorf("-names is %d: expected at least %d", o.NameCount, 2*o.ConnectionCount*(o.Depth+heldLockCount))
	case !(o.Rate > 0) || o.RoundCount < 1 || o.Duration <= 0 || o.Warmup < 0:
		return errors.New("-rate, -rounds and -duration must be positive, and -warmup not negative")
	}
	return nil
}

func main() {
	log.SetFlags(0)
	if err := run(parseOptions()); err != nil {
		log.Fatalf("peers: %v", err)
	}
}

func run(o options) error {
	if err := errors.Join(o.validate(), assignCPUs(&o)); err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	result, err := measureSystems(ctx, &o)
	if err != nil {
		return err
	}
	return result.write(os.Stdout)
}

// measureSystems starts the systems and measures them alternately.
func measureSystems(ctx context.Context, o *options) (*report, error) {
	directory, err := os.MkdirTemp("", "loftlock-peers-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if err := os.Chmod(directory, 0o711); err != nil { //nolint:gosec // PostgreSQL may run as another user.
		return nil, err
	}
	names := newNameTable(o.NameCount)
	result := &report{Options: o, Machine: describeMachine(), Versions: map[string]string{}}
	var systems []*system
	for _, name := range slices.Compact(strings.Split(o.Systems, ",")) {
		s := &system{name: name, options: o, names: names, directory: filepath.Join(directory, name)}
		defer s.stopServers()
		if err := s.start(ctx); err != nil {
			return nil, fmt.Errorf("start %s: %w", name, err)
		}
		systems, result.Versions[name] = append(systems, s), s.version
	}
	for round := range o.RoundCount {
		for name := range strings.SplitSeq(o.Distributions, ",") {
			distribution := distributions[name]
			sequences := drawSequences(o, distribution.exponent, round)
			for _, s := range systems {
				next := sample{System: s.name, Distribution: name, Round: round + 1}
				if next.Saturated, err = s.measure(ctx, sequences, distribution.sharedFraction, 0); err == nil {
					acquireRate := min(o.Rate/2, maxUtilization*next.Saturated.AcquiresPerSecond)
					next.OpenLoop, err = s.measure(ctx, sequences, distribution.sharedFraction, acquireRate)
				}
				if err != nil {
					return nil, fmt.Errorf("%s, %s: %w", s.name, name, err)
				}
				log.Printf("round %d, %s, %s: %.0f operations/s, open-loop p99 %.0f µs",
					next.Round, name, s.name, next.Saturated.OpsPerSecond, next.OpenLoop.AcquireP99)
				result.Samples = append(result.Samples, next)
			}
		}
	}
	return result, nil
}
