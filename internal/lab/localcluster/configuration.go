package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// drainTimeout replaces the daemon's default, so that a cluster stops promptly
	// while its clients hold locks.
	drainTimeout = 200 * time.Millisecond
	// seedCount is the number of nodes through which the others find the cluster.
	seedCount = 5
)

// ParseSettings turns assignments such as "log.level=debug" into Options.Settings.
// A value that is not valid TOML is a string.
func ParseSettings(assignments []string) (map[string]any, error) {
	settings := make(map[string]any)
	for _, assignment := range assignments {
		key, text, ok := strings.Cut(assignment, "=")
		if key = strings.TrimSpace(key); !ok || key == "" {
			return nil, fmt.Errorf("setting %q is invalid: expected KEY=VALUE", assignment)
		}
		var parsed struct{ Value any }
		if _, err := toml.Decode("value = "+text, &parsed); err != nil {
			parsed.Value = strings.TrimSpace(text)
		}
		settings[key] = parsed.Value
	}
	return settings, nil
}

// nodeSettings holds everything that Options.Settings can set.
type nodeSettings struct {
	config.Config
	GroupDigits int `toml:"group_digits"`
}

// applySettings decodes settings over configuration.
func applySettings(configuration *nodeSettings, settings map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		document := settings[key]
		for _, part := range slices.Backward(strings.Split(key, ".")) {
			document = map[string]any{part: document}
		}
		text, err := toml.Marshal(document)
		if err != nil {
			return fmt.Errorf("setting %q: %w", key, err)
		}
		metadata, err := toml.Decode(string(text), configuration)
		if err != nil {
			return fmt.Errorf("setting %q: %w", key, err)
		}
		if unknown := metadata.Undecoded(); len(unknown) > 0 {
			return fmt.Errorf("setting %q: unknown key %q", key, unknown[0].String())
		}
	}
	return nil
}

func (c *Cluster) writeConfigurations() error {
	for _, node := range c.localNodes {
		configuration, err := c.buildConfiguration(node)
		if err == nil {
			err = configuration.Write(c.GetConfigPath(node.number))
		}
		if err != nil {
			return fmt.Errorf("configure node %d: %w", node.number, err)
		}
	}
	return c.writeFenceTiming(c.options.FenceTiming)
}

func (c *Cluster) buildConfiguration(node *node) (*nodeSettings, error) {
	configuration := &nodeSettings{*config.Default(), resource.DefaultGroupDigits}
	configuration.Node, configuration.Name = uint32(node.number), formatNodeName(node.number)
	configuration.Address, configuration.Listen = node.advertisedAddress.String(), node.listenAddress.String()
	// A joining node connects to every seed, so the list is short. A voter whose
	// address has changed may serve only if that is among its own seeds.
	topology := c.GetTopology()
	for _, seed := range c.nodes[:topology.CountServers()] {
		if seed.number <= seedCount && topology.RackCount == 0 || slices.Contains(c.voters, seed.number) || seed == node {
			configuration.Seeds = append(configuration.Seeds, seed.advertisedAddress.String())
		}
	}
	if topology.IsWorker(node.number) {
		configuration.Role = view.RoleWorker
	}
	configuration.Rack = formatRackName(topology.GetRack(node.number))
	// The daemon resolves relative paths against its configuration file.
	configuration.KeyFile = filepath.Join("..", filepath.Base(c.GetKeyPath()))
	configuration.DataDirectory = filepath.Base(c.GetDataDirectory(node.number))
	configuration.Socket.Path = filepath.Base(c.GetSocketPath(node.number))
	configuration.MemoryCap = bytesize.Size(c.GetMemoryCap(node.number))
	configuration.FailureTimeout = cmp.Or(c.options.FailureTimeout, configuration.FailureTimeout)
	configuration.DrainTimeout = drainTimeout
	configuration.Metrics.Listen = ""
	configuration.HighPriority = false // The daemons share their cores with each other's clients.
	configuration.Fence.Method = fence.Method(c.options.FenceMethod)
	err := errors.Join(applySettings(configuration, c.options.Settings),
		applySettings(configuration, c.options.NodeSettings[node.number]))
	if strings.EqualFold(string(configuration.Fence.Method), string(fence.MethodAgent)) &&
		len(configuration.Fence.Devices) == 0 {
		configuration.Fence.Devices = []config.FenceDevice{{
			Name: "local",
			// The voters store this path, and "go run" builds at a new one each time.
			Agent:     "/proc/self/exe",
			Arguments: []string{"cluster", "fence-agent", "--dir", c.GetDirectory()},
		}}
		if c.options.IsOtherVersion && c.options.FenceTiming != (FenceTiming{}) && err == nil {
			configuration.Fence.Devices[0].Agent, err = os.Executable() // That version's agent may ignore the timing.
		}
	}
	return configuration, err
}

// createKey returns the key in the cluster's directory. If there is none, it writes that of Hosts or a new one.
func (c *Cluster) createKey() (key config.Key, err error) {
	if key = config.NewKey(); c.options.Hosts.IsSet() {
		if key, err = config.ReadKey(c.options.Hosts.KeyFile); err != nil {
			return key, err
		}
	}
	if err := key.Write(c.GetKeyPath()); err != nil && !errors.Is(err, fs.ErrExist) {
		return key, err
	}
	return config.ReadKey(c.GetKeyPath())
}

// bootstrap creates the key and the voters' first state. It completes an earlier, interrupted call.
func (c *Cluster) bootstrap() error {
	key, err := c.createKey()
	if err != nil {
		return err
	}
	settings, err := c.buildConfiguration(c.nodes[0])
	if err != nil {
		return err
	}
	first := membership.BootstrapConfig{ClusterID: key.GetClusterID(), GroupDigits: settings.GroupDigits}
	for _, number := range c.voters {
		first.Voters = append(first.Voters,
			replicated.Peer{Node: uint32(number), Address: c.getNode(number).advertisedAddress.String()})
	}
	for _, voter := range first.Voters {
		if first.Node = voter.Node; !c.IsLocal(int(voter.Node)) {
			continue
		}
		if err := membership.Bootstrap(c.GetDataDirectory(int(voter.Node)), first); err != nil &&
			!errors.Is(err, membership.ErrStateExists) {
			return fmt.Errorf("create the state of node %d: %w", voter.Node, err)
		}
	}
	return nil
}
