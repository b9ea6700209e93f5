// Package fence checks and runs the programs that remove a dead node: ClusterLabs
// fence agents, custom agents and the post-fence command. Package membership
// decides when a node is fenced, and retries.
package fence

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Method says what proves that a dead node can no longer use its locks.
type Method string

const (
	// MethodAgent requires the confirmation of a fence agent.
	MethodAgent Method = "agent"
	// MethodLease requires only that the node's lease has expired. It is safe
	// for storage that rejects old sequence numbers.
	MethodLease Method = "lease"
)

const (
	// ProtocolClusterLabs is an agent that obeys the action on its standard input and has metadata.
	ProtocolClusterLabs = "clusterlabs"
	// ProtocolCustom is a program that may fence whenever it runs, so it runs only to fence.
	ProtocolCustom = "custom"
)

const (
	// DefaultAgentTimeout is the Timeout of a custom agent that sets none. It covers
	// a script around fence_ipmilan whose five ipmitool calls each take 20 s.
	DefaultAgentTimeout = 2 * time.Minute
	// DefaultPostFenceTimeout is the PostFenceTimeout of a Config that sets none.
	DefaultPostFenceTimeout = 5 * time.Minute

	actionOff      = "off"
	actionOn       = "on"
	actionReboot   = "reboot"
	actionStatus   = "status"
	actionMonitor  = "monitor"
	actionMetadata = "metadata"
	actionValidate = "validate-all"
)

// Device is one way to cut off a node. Formatting or logging a Device prints
// only its label, because Parameters may hold secrets.
type Device struct {
	// Name labels the device in errors. The default is Agent.
	Name string `json:"name,omitempty"`
	// Agent is the program, and Arguments are its arguments.
	Agent     string   `json:"agent"`
	Arguments []string `json:"arguments,omitempty"`
	// Parameters are written to the agent's standard input.
	Parameters map[string]string `json:"parameters,omitempty"`
	// SealedParameters has the encrypted credentials of a device on a voter's disk.
	SealedParameters []byte `json:"sealed_parameters,omitempty"`
	// Action is "off" (the default) or "reboot".
	Action  string        `json:"action,omitempty"`
	Timeout time.Duration `json:"timeout,omitempty"`
	// Group joins adjacent devices that must all succeed, such as the outlets
	// of redundant power supplies.
	Group string `json:"group,omitempty"`
	// Protocol is ProtocolClusterLabs or ProtocolCustom. The default follows from the agent's file.
	Protocol string `json:"protocol,omitempty"`

	// Traits is set by Prepare.
	Traits Traits `json:"traits,omitzero"`
}

// Traits holds what Prepare has derived from an agent's metadata. The zero value is a custom agent.
type Traits struct {
	// AgentName is the name in the metadata, which a wrapper does not hide.
	AgentName string `json:"agent_name,omitempty"`
	// StatusAction is the action that tests the device without changing it, or empty.
	StatusAction string `json:"status_action,omitempty"`
	// NeedsUnfencing marks a storage agent, whose action "on" must run before the node uses the storage.
	NeedsUnfencing bool `json:"needs_unfencing,omitempty"`
	// HasPowerOn makes a reboot two runs: "off", which is the fence, and then "on".
	HasPowerOn bool `json:"has_power_on,omitempty"`
	// ReservationProgram reads the SCSI reservation that the agent relies on, or is empty.
	ReservationProgram string `json:"reservation_program,omitempty"`
}

// Config says how one node is fenced.
type Config struct {
	Method Method `json:"method"`
	// Devices are tried in order until one device, or one whole group, succeeds.
	Devices []Device `json:"devices,omitempty"`
	// PostFenceCommand is a program and its arguments. It runs after the fence,
	// and the node's locks are released once it has exited with status 0.
	PostFenceCommand []string      `json:"post_fence_command,omitempty"`
	PostFenceTimeout time.Duration `json:"post_fence_timeout,omitempty"`
	// MachineID, unless it is empty, is an identity that no later machine has. Each device names the machine by it.
	MachineID string `json:"machine_id,omitempty"`
	// UsesName and UsesHost are set by Prepare if a device has had the placeholder {name} or {host}.
	UsesName bool `json:"uses_name,omitempty"`
	UsesHost bool `json:"uses_host,omitempty"`
	// BatchSize, if it is above 1, is the number of machines that one run of the devices can fence.
	BatchSize int `json:"batch_size,omitempty"`
}

// String returns the label of the device.
func (d Device) String() string { return cmp.Or(d.Name, d.Agent) }

// GoString returns the label of the device.
func (d Device) GoString() string { return d.String() }

// LogValue returns the label of the device.
func (d Device) LogValue() slog.Value { return slog.StringValue(d.String()) }

// LogValue returns the method and the labels of the devices.
func (c Config) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(c.Method, c.Devices)) }

// Validate returns an error if c could not fence a node, or could report a
// fence that has not happened.
func (c Config) Validate() error {
	switch {
	case c.Method == "":
		return errors.New(`no fence method is configured: choose "agent" or "lease"`)
	case c.Method != MethodAgent && c.Method != MethodLease:
		return fmt.Errorf(`fence method %q is unknown: choose "agent" or "lease"`, c.Method)
	case c.Method == MethodAgent && len(c.Devices) == 0:
		return errors.New(`fence method "agent" needs at least one device`)
	case c.Method == MethodLease && len(c.Devices) > 0:
		return fmt.Errorf(`fence method "lease" uses no device, but %d are configured`, len(c.Devices))
	case len(c.PostFenceCommand) > 0 && c.PostFenceCommand[0] == "":
		return errors.New("the program of post_fence_command is empty")
	case strings.ContainsRune(strings.Join(c.PostFenceCommand, ""), 0):
		return errors.New("post_fence_command contains a NUL byte")
	case c.PostFenceTimeout < 0:
		return fmt.Errorf("post-fence timeout %v is negative", c.PostFenceTimeout)
	}
	for index, device := range c.Devices {
		if err := device.validate(); err != nil {
			return fmt.Errorf("fence device %d (%q): %w", index+1, device, err)
		}
		isSameGroup := func(other Device) bool { return other.Group == device.Group }
		if device.Group != "" && slices.ContainsFunc(c.Devices[:index], isSameGroup) &&
			!isSameGroup(c.Devices[index-1]) {
			return fmt.Errorf("the fence devices of group %q are not adjacent", device.Group)
		}
	}
	return c.validateMachineID()
}

// GetAgentTimeout returns the longest time for which RunAgents can run.
func (c Config) GetAgentTimeout() time.Duration {
	var total time.Duration
	for _, device := range c.Devices {
		total += device.getTimeout()
		if device.needsPowerOn() {
			total += device.getTimeout()
		}
	}
	return total
}

// listGroups splits the devices into the units that each fence a node: a group, or a device without one.
func (c Config) listGroups() (groups [][]Device) {
	for index, device := range c.Devices {
		if index == 0 || device.Group == "" || device.Group != c.Devices[index-1].Group {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], device)
	}
	return groups
}

func (d Device) needsPowerOn() bool { return d.Action == actionReboot && d.Traits.HasPowerOn }

func (d Device) getTimeout() time.Duration { return cmp.Or(d.Timeout, DefaultAgentTimeout) }

var parameterKeyPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

func (d Device) validate() error {
	switch {
	case d.Agent == "":
		return errors.New("agent is empty")
	case strings.ContainsRune(d.Agent+strings.Join(d.Arguments, ""), 0):
		return errors.New("agent or arguments contains a NUL byte")
	case d.Timeout < 0:
		return fmt.Errorf("timeout %v is negative", d.Timeout)
	case d.Action != "" && d.Action != actionOff && d.Action != actionReboot:
		return fmt.Errorf(`action %q does not fence: choose "off" or "reboot"`, d.Action)
	case d.Protocol != "" && d.Protocol != ProtocolClusterLabs && d.Protocol != ProtocolCustom:
		return fmt.Errorf(`protocol %q is unknown: choose %q or %q`, d.Protocol, ProtocolClusterLabs, ProtocolCustom)
	case d.Action == actionReboot && d.Group != "":
		return fmt.Errorf(`action "reboot" would not turn off all devices of group %q at the same time: use "off"`,
			d.Group)
	}
	for _, key := range slices.Sorted(maps.Keys(d.Parameters)) {
		value := d.Parameters[key]
		switch {
		case !parameterKeyPattern.MatchString(key):
			return fmt.Errorf("parameter name %q may contain only letters, digits, '_', '.' and '-'", key)
		case strings.ContainsAny(value, "\r\n\x00"):
			return fmt.Errorf("the value of parameter %q contains a line break or a NUL byte", key)
		case key == "action" || key == "option":
			return fmt.Errorf("parameter %q is not allowed: set the device's action", key)
		case key == "method" && d.Action == actionReboot && strings.EqualFold(strings.Trim(value, `" `), "cycle"):
			return errors.New(`method "cycle" does not verify that the node was off: use "onoff"`)
		}
	}
	return nil
}
