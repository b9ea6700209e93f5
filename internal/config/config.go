// Package config reads, checks and writes a daemon's TOML configuration and the
// cluster key. docs/configuration.md describes every key.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

const (
	// DefaultPort is the peer port of an address that names none.
	DefaultPort = "7420"
	// DefaultPath is the configuration file of a default installation.
	DefaultPath = "/etc/loftlock/" + FileName
	// FileName is the usual name of a configuration file.
	FileName = "loftlock.toml"
	// KeyFileName is the usual name of the key's file.
	KeyFileName = "cluster.key"
)

// Config is the configuration of one node. Start from Default.
type Config struct {
	// Node is the node's number, from 1, and Name its name in reports and for fence agents.
	Node uint32 `toml:"node,omitzero"`
	Name string `toml:"name,omitempty"`
	// IsNodeAutomatic stands for node = "auto", with which Node is zero and the cluster numbers the worker.
	IsNodeAutomatic bool `toml:"-"`
	// Address is the host and port at which other nodes reach this one, or Automatic.
	Address string `toml:"address,omitempty"`
	// Listen is the local address to bind. Empty means Address's port on every
	// interface. A specific IP address is also the source of outgoing connections.
	Listen string `toml:"listen,omitempty"`
	// Seeds holds addresses of members through which to find the cluster.
	Seeds []string `toml:"seeds"`
	// Role, Rack and Site are those of view.Member.
	Role view.Role `toml:"role,omitzero"`
	Rack string    `toml:"rack,omitempty"`
	Site string    `toml:"site,omitempty"`

	KeyFile       string        `toml:"key_file"`
	DataDirectory string        `toml:"data_directory"`
	MemoryCap     bytesize.Size `toml:"memory_cap"`
	// QuorumFile is the voters' record on the shared storage, or empty.
	QuorumFile string `toml:"quorum_file,omitempty"`

	FailureTimeout  time.Duration `toml:"failure_timeout"`
	DeadlockTimeout time.Duration `toml:"deadlock_timeout"`
	// RestartTimeout is membership.Config.RestartTimeout. Zero selects its default.
	RestartTimeout time.Duration `toml:"restart_timeout,omitzero"`
	// DrainTimeout is how long a stopping daemon waits for its clients to release their locks.
	DrainTimeout time.Duration `toml:"drain_timeout"`
	// Demotion lets this node, as the coordinator, move a silent member's shards and groups before its fence.
	Demotion bool `toml:"demotion"`

	// ShortTimeSlice makes `loftlock serve` call eventloop.ShortenTimeSlice. With one
	// busy thread per core, that lowers the p99 acquire wait by 9 to 41%. It is off
	// because on oversubscribed cores it costs up to half of the saturated throughput.
	// Turn it on for render nodes that run one thread per core (journal/daemon-speed.md).
	ShortTimeSlice bool `toml:"short_time_slice,omitempty"`
	// LockMemory and HighPriority make `loftlock serve` call residency.LockMemory and residency.RaisePriority.
	LockMemory   bool `toml:"lock_memory"`
	HighPriority bool `toml:"high_priority"`

	// AddressOverrides maps another node's Address to the address that this node dials instead.
	AddressOverrides map[string]string `toml:"address_overrides,omitempty"`

	Socket  Socket  `toml:"socket"`
	Fence   Fence   `toml:"fence"`
	Metrics Metrics `toml:"metrics"`
	Log     Log     `toml:"log"`

	Remastering placement.Options `toml:"remastering,omitempty"`
}

// Socket configures the clients' Unix socket. Users and groups are names or numbers.
type Socket struct {
	Path string `toml:"path"`
	// Mode holds octal permission bits, such as "0660".
	Mode  string `toml:"mode"`
	Owner string `toml:"owner,omitempty"`
	Group string `toml:"group,omitempty"`
	// OperatorGroup may use the operator commands, besides root and the daemon's user.
	OperatorGroup  string `toml:"operator_group,omitempty"`
	MaxConnections int    `toml:"max_connections"`
}

// Fence says how the coordinator stops this node's applications once the node is
// declared dead. It is the TOML form of fence.Config.
type Fence struct {
	Method           fence.Method  `toml:"method"`
	PostFenceCommand []string      `toml:"post_fence_command,omitempty"`
	PostFenceTimeout time.Duration `toml:"post_fence_timeout,omitzero"`
	// MachineIDFile holds fence.Config.MachineID, which Config.ResolveHost reads into MachineID.
	MachineIDFile string `toml:"machine_id_file,omitempty"`
	MachineID     string `toml:"-"`
	BatchSize     int    `toml:"batch_size,omitzero"`
	// StatusInterval is how often this node, as the coordinator, checks each server's devices. Zero means never.
	StatusInterval time.Duration `toml:"status_interval"`
	Devices        []FenceDevice `toml:"device,omitempty"`
	// AllowedCommands are those of other nodes that this one may run as the coordinator.
	AllowedCommands []FenceCommand `toml:"allow,omitempty"`
}

// FenceCommand is the TOML form of an element of fence.Allowlist.Commands.
type FenceCommand struct {
	Agent      string            `toml:"agent"`
	Arguments  []string          `toml:"arguments,omitempty"`
	Parameters map[string]string `toml:"parameters,omitempty"`
}

// ListAllowedCommands returns the node's own commands with their placeholders, and AllowedCommands.
func (f *Fence) ListAllowedCommands() []fence.Device {
	commands := f.GetConfig().ListCommands()
	for _, allowed := range f.AllowedCommands {
		commands = append(commands, fence.Device{Agent: allowed.Agent, Arguments: allowed.Arguments, Parameters: allowed.Parameters})
	}
	return commands
}

// FenceDevice is the TOML form of fence.Device.
type FenceDevice struct {
	Name       string            `toml:"name,omitempty"`
	Agent      string            `toml:"agent"`
	Arguments  []string          `toml:"arguments,omitempty"`
	Parameters map[string]string `toml:"parameters,omitempty"`
	Action     string            `toml:"action,omitempty"`
	Timeout    time.Duration     `toml:"timeout,omitzero"`
	Group      string            `toml:"group,omitempty"`
	Protocol   string            `toml:"protocol,omitempty"`
}

// GetConfig returns the settings in the form of package fence.
func (f *Fence) GetConfig() fence.Config {
	config := fence.Config{
		Method: f.Method, PostFenceCommand: f.PostFenceCommand, PostFenceTimeout: f.PostFenceTimeout,
		BatchSize: f.BatchSize, MachineID: f.getMachineID(),
	}
	for _, device := range f.Devices {
		config.Devices = append(config.Devices, fence.Device{
			Name: device.Name, Agent: device.Agent, Arguments: device.Arguments, Parameters: device.Parameters,
			Action: device.Action, Timeout: device.Timeout, Group: device.Group, Protocol: device.Protocol,
		})
	}
	return config
}

// GetFenceTarget returns the node as the target of fence programs, without an incarnation.
func (c *Config) GetFenceTarget() fence.Target {
	return fence.Target{
		Node: c.Node, Name: c.Name, Address: c.Address, MachineID: c.Fence.getMachineID(),
		IsNodeAutomatic: c.IsNodeAutomatic,
	}
}

// Metrics configures the Prometheus endpoint.
type Metrics struct {
	// Listen is the address of the HTTP server. Empty disables it.
	Listen string `toml:"listen"`
}

// Log configures the log on standard error.
type Log struct {
	Level  string `toml:"level"`
	Format string `toml:"format"`
	// SlowWait is the time after which a waiting request is logged with its blocker. Zero logs none.
	SlowWait time.Duration `toml:"slow_wait"`
}

// Default returns the values of the keys that a file may omit. Node, Address
// and Fence.Method have no default.
func Default() *Config {
	return &Config{
		KeyFile:         KeyFileName,
		DataDirectory:   "/var/lib/loftlock",
		MemoryCap:       1500 * bytesize.MB,
		FailureTimeout:  6 * time.Second,
		DeadlockTimeout: 10 * time.Second,
		DrainTimeout:    10 * time.Second,
		Demotion:        true,
		LockMemory:      true,
		HighPriority:    true,
		Fence:           Fence{StatusInterval: 10 * time.Minute},
		Socket:          Socket{Path: unixsocket.DefaultPath, Mode: "0660", MaxConnections: 4096},
		Metrics:         Metrics{Listen: "127.0.0.1:7421"},
		Log:             Log{Level: "info", Format: "text", SlowWait: 10 * time.Second},
	}
}

// Load reads and checks the file at path. Relative paths in it are resolved
// against the file's directory.
func Load(path string) (*Config, error) {
	config, err := ReadTemplate(path)
	if err != nil {
		return nil, err
	}
	if err := config.Normalize(); err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	config.resolvePaths(directory)
	return config, nil
}

// ReadTemplate reads a file that may be incomplete. It checks the keys and their types only.
func ReadTemplate(path string) (*Config, error) {
	content, _, err := readSmallFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	config, err := parseConfig(string(content))
	if err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	return config, nil
}

func parseConfig(content string) (*Config, error) {
	if err := checkNesting(content); err != nil {
		return nil, err
	}
	config := Default()
	document := struct {
		*Config
		Node nodeSetting `toml:"node"`
	}{Config: config, Node: nodeSetting{config}}
	metadata, err := toml.Decode(content, &document)
	if syntax, isSyntax := errors.AsType[toml.ParseError](err); isSyntax && strings.HasPrefix(strings.ToLower(syntax.LastKey), "fence.device") {
		// The parser's message quotes the text, which may be a password.
		return nil, fmt.Errorf("line %d, column %d (last key %q): invalid TOML, such as a string without quotes or a repeated key",
			syntax.Position.Line, syntax.Position.Col, syntax.LastKey)
	} else if err != nil {
		return nil, err
	}
	if unknown := metadata.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("unknown key %q", unknown[0].String())
	}
	// Keys match in any letter case, so two spellings would set one field in a random order.
	spellings := make(map[string]string)
	for _, key := range metadata.Keys() {
		spelling := key.String()
		if other, ok := spellings[strings.ToLower(spelling)]; ok && other != spelling {
			return nil, fmt.Errorf("keys %q and %q differ only in letter case", other, spelling)
		}
		spellings[strings.ToLower(spelling)] = spelling
	}
	if err := checkTables(content); err != nil {
		return nil, err
	}
	return config, nil
}

// checkTables checks the types of the keys that are decoded into maps, where the decoder ignores any value but a table.
func checkTables(content string) error {
	var values struct {
		AddressOverrides any `toml:"address_overrides"`
		Fence            struct{ Device, Allow []struct{ Parameters any } }
	}
	_, err := toml.Decode(content, &values)
	checkTable := func(key string, value any) {
		if _, isTable := value.(map[string]any); value != nil && !isTable {
			err = fmt.Errorf(`%s is not a table: expected the form { KEY = "VALUE" }`, key)
		}
	}
	checkTable("address_overrides", values.AddressOverrides)
	for _, device := range values.Fence.Device {
		checkTable("fence.device.parameters", device.Parameters)
	}
	for _, allowed := range values.Fence.Allow {
		checkTable("fence.allow.parameters", allowed.Parameters)
	}
	return err
}

func (c *Config) resolvePaths(directory string) {
	paths := []*string{&c.KeyFile, &c.DataDirectory, &c.Socket.Path}
	if c.QuorumFile != "" {
		paths = append(paths, &c.QuorumFile)
	}
	// A program without a slash is searched for in PATH.
	addProgram := func(program *string) {
		if strings.Contains(*program, "/") {
			paths = append(paths, program)
		}
	}
	if c.Fence.MachineIDFile != "" {
		paths = append(paths, &c.Fence.MachineIDFile)
	}
	for index := range c.Fence.Devices {
		addProgram(&c.Fence.Devices[index].Agent)
	}
	for index := range c.Fence.AllowedCommands {
		addProgram(&c.Fence.AllowedCommands[index].Agent)
	}
	if len(c.Fence.PostFenceCommand) > 0 {
		addProgram(&c.Fence.PostFenceCommand[0])
	}
	for _, path := range paths {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// Write checks the configuration and stores it at path. Only the owner can read
// a new file, because fence parameters may hold passwords.
func (c *Config) Write(path string) error {
	if err := c.Normalize(); err != nil {
		return err
	}
	return c.WriteTemplate(path)
}

// WriteTemplate is Write without the check.
func (c *Config) WriteTemplate(path string) error {
	var content bytes.Buffer
	if c.IsNodeAutomatic {
		fmt.Fprintf(&content, "node = %q\n", Automatic)
	}
	encoder := toml.NewEncoder(&content)
	encoder.Indent = ""
	if err := encoder.Encode(c); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o600)
}
