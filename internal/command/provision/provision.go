// Package provision creates the files from which a cluster's daemons start: the
// key, each node's configuration and the voters' first state.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const (
	// TemplateFileName holds the settings that Add gives to new nodes.
	TemplateFileName = "template.toml"
	// DataDirectoryName is the directory with a voter's first state, next to its configuration.
	DataDirectoryName = "data"

	// maxSeedCount is more than the voters, which are replaced over time.
	maxSeedCount = 9
	// minNodesForFiveVoters is the cluster size from which the default is five voters.
	minNodesForFiveVoters = 7
)

// Options describes a new cluster.
type Options struct {
	// Template holds the settings of every node. Its placeholders stay, since the
	// cluster must know by which identifier a fence device finds a machine.
	Template *config.Config
	// VoterCount is 1, 3 or 5. Zero selects it by the number of nodes.
	VoterCount  int
	GroupDigits int
	// NeedsQuorumFile refuses several voters unless Template has a quorum file.
	NeedsQuorumFile bool
}

// Node is the result for one node.
type Node struct {
	Config *config.Config
	// Directory holds the node's files.
	Directory string
	IsVoter   bool
	// Warnings describe what the operator must still correct.
	Warnings []string
}

// Create writes a new cluster into directory, which must be empty or absent.
// Each of nodeSpecifiers is [NAME=]HOST[:PORT].
func Create(directory string, nodeSpecifiers []string, options Options) ([]Node, error) {
	if entries, err := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: choose another --dir, or use --add to add nodes to its cluster",
			directory)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	voterCount := cmp.Or(options.VoterCount, 3)
	if options.VoterCount == 0 && len(nodeSpecifiers) >= minNodesForFiveVoters {
		voterCount = 5
	}
	if err := checkClusterShape(voterCount, options.GroupDigits); err != nil {
		return nil, err
	}
	nodes, err := planNodes(directory, nodeSpecifiers, options.Template, nil, 0)
	if err != nil {
		return nil, err
	}

	template := *options.Template
	template.Node, template.Seeds = uint32(len(nodes)), nil
	for _, node := range nodes[:min(len(nodes), maxSeedCount)] {
		template.Seeds = append(template.Seeds, node.Config.Address)
	}
	key := config.NewKey()
	bootstrap := membership.BootstrapConfig{
		ClusterID: key.GetClusterID(), VoterCount: voterCount, GroupDigits: options.GroupDigits,
	}
	for index := range nodes {
		node := &nodes[index]
		node.Config.Seeds = template.Seeds
		// A smaller cluster starts with one voter, and gains more as nodes join.
		node.IsVoter = index == 0 || index < voterCount && voterCount <= len(nodes)
		if node.IsVoter {
			bootstrap.Voters = append(bootstrap.Voters, replicated.Peer{
				Node: node.Config.Node, Address: node.Config.Address,
			})
		}
	}

	if options.NeedsQuorumFile && len(bootstrap.Voters) > 1 && template.QuorumFile == "" {
		return nil, fmt.Errorf("without a quorum file, restored snapshots of the %d voters can give a lock two holders: "+
			"give --quorum-file a path on the shared storage, or accept that with --no-quorum-file", len(bootstrap.Voters))
	}

	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := key.Write(filepath.Join(directory, config.KeyFileName)); err != nil {
		return nil, err
	}
	if err := template.WriteTemplate(filepath.Join(directory, TemplateFileName)); err != nil {
		return nil, err
	}
	return nodes, writeNodes(nodes, config.Keyring{key}, bootstrap)
}

// Add writes the files of further nodes into the directory that Create filled.
func Add(directory string, nodeSpecifiers []string) ([]Node, error) {
	if _, err := os.Stat(filepath.Join(directory, TemplateFileName)); err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	template, err := config.ReadTemplate(filepath.Join(directory, TemplateFileName))
	if err != nil {
		return nil, err
	}
	keys, err := config.ReadKeyring(filepath.Join(directory, config.KeyFileName))
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var existing []*config.Config
	for _, entry := range entries {
		if !entry.IsDir() || strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		settings, err := config.Load(filepath.Join(directory, entry.Name(), config.FileName))
		if err != nil {
			return nil, fmt.Errorf("list the existing nodes: %w", err)
		}
		existing = append(existing, settings)
	}
	lastNumber, err := findLastNumber(template, existing)
	if err != nil {
		return nil, err
	}
	nodes, err := planNodes(directory, nodeSpecifiers, template, existing, lastNumber)
	if err != nil {
		return nil, err
	}
	if err := recordLastNumber(filepath.Join(directory, TemplateFileName), lastNumber+uint32(len(nodes))); err != nil {
		return nil, err
	}
	return nodes, writeNodes(nodes, keys, membership.BootstrapConfig{})
}

func checkClusterShape(voterCount, groupDigits int) error {
	if voterCount != 1 && voterCount != 3 && voterCount != 5 {
		return fmt.Errorf("--voters is %d: expected 1, 3 or 5", voterCount)
	}
	if groupDigits < 0 || groupDigits > resource.MaxGroupDigits {
		return fmt.Errorf("--group-digits is %d: expected 0 to %d", groupDigits, resource.MaxGroupDigits)
	}
	return nil
}

// planNodes numbers and checks the new nodes, and writes nothing.
func planNodes(
	directory string, specifiers []string, template *config.Config, existing []*config.Config, lastNumber uint32,
) (nodes []Node, err error) {
	if len(specifiers) == 0 {
		return nil, errors.New("no node is given: expected [NAME=]HOST[:PORT] for each")
	}
	for _, specifier := range specifiers {
		lastNumber++
		settings, err := newNodeConfig(template, lastNumber, specifier)
		if err != nil {
			return nil, fmt.Errorf("node %q: %w", specifier, err)
		}
		for _, other := range existing {
			if other.Address == settings.Address {
				return nil, fmt.Errorf("node %q has the address of node %d", specifier, other.Node)
			}
			if strings.EqualFold(other.Name, settings.Name) {
				return nil, fmt.Errorf("node %q has the name of node %d: give it another as NAME=%s",
					specifier, other.Node, settings.Address)
			}
		}
		existing = append(existing, settings)
		nodes = append(nodes, Node{Config: settings, Directory: filepath.Join(directory, settings.Name)})
	}
	return nodes, checkFencing(nodes)
}

func newNodeConfig(template *config.Config, number uint32, specifier string) (*config.Config, error) {
	settings := *template
	name, address, hasName := strings.Cut(strings.TrimSpace(specifier), "=")
	if !hasName {
		name, address = "", name
	}
	settings.Node, settings.Name, settings.Address, settings.KeyFile = number, name, address, config.KeyFileName
	settings.Fence.Devices = slices.Clone(template.Fence.Devices)
	if err := daemon.CheckConfig(&settings); err != nil {
		return nil, err
	}
	if strings.Contains(settings.Name, "/") || strings.HasPrefix(settings.Name, ".") ||
		settings.Name == config.KeyFileName || settings.Name == TemplateFileName {
		return nil, fmt.Errorf("name %q cannot name the node's directory", settings.Name)
	}
	return &settings, nil
}

func writeNodes(nodes []Node, keys config.Keyring, bootstrap membership.BootstrapConfig) error {
	for _, node := range nodes {
		if err := os.Mkdir(node.Directory, 0o700); err != nil {
			return err
		}
		if err := keys.Write(filepath.Join(node.Directory, config.KeyFileName)); err != nil {
			return err
		}
		if err := node.Config.Write(filepath.Join(node.Directory, config.FileName)); err != nil {
			return err
		}
		if !node.IsVoter {
			continue
		}
		dataDirectory := filepath.Join(node.Directory, DataDirectoryName)
		if err := os.Mkdir(dataDirectory, 0o700); err != nil {
			return err
		}
		bootstrap.Node = node.Config.Node
		if err := membership.Bootstrap(dataDirectory, bootstrap); err != nil {
			return fmt.Errorf("create the state of voter %d: %w", bootstrap.Node, err)
		}
	}
	return nil
}
