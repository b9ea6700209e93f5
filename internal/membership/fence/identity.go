package fence

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	// machineIDPlaceholder is expanded only when a program runs, so that the machines of a batch have equal devices.
	machineIDPlaceholder = "{machine_id}"
	maxBatchSize         = 1000
)

// machineIDPattern excludes the separators of lists, and a value that a program would take for an option.
var machineIDPattern = regexp.MustCompile(`^\w[\w.:/@+=-]{0,252}$`)

// Scope holds the identifiers by which a node's fence programs may address a machine. The zero value matches none.
type Scope struct {
	Name      string `json:"name,omitempty"`
	Address   string `json:"address,omitempty"`
	MachineID string `json:"machine_id,omitempty"`
	// UsesHost says that the programs use the host of Address, whatever the port.
	UsesHost bool `json:"uses_host,omitempty"`
	// IsExact says that the programs use only MachineID.
	IsExact bool `json:"exact,omitempty"`
}

// GetScope returns the scope of the programs that fence target.
func (c Config) GetScope(target Target) Scope {
	if len(c.Devices)+len(c.PostFenceCommand) == 0 {
		return Scope{}
	}
	command := strings.Join(c.PostFenceCommand, " ")
	isCommandExact := command == "" || strings.Contains(command, machineIDPlaceholder) && target.ExpandPlaceholders(command) == command
	return Scope{
		Name: target.Name, Address: target.Address, MachineID: c.MachineID, UsesHost: c.UsesHost || strings.Contains(command, "{host}"),
		IsExact: c.MachineID != "" && isCommandExact && !c.UsesHost && !c.UsesName,
	}
}

// Spares reports whether the programs are known to leave the machine of other alone, whatever its name and address.
func (s Scope) Spares(other Target) bool {
	return s.IsExact && other.MachineID != "" && other.MachineID != s.MachineID
}

// FindSharedIdentifier returns the kind of identifier by which the programs may reach other, or "".
func (s Scope) FindSharedIdentifier(other Target) string {
	switch {
	case s.Spares(other):
	case s.MachineID != "" && s.MachineID == other.MachineID:
		return "machine ID"
	case s.Address != "" && s.Address == other.Address:
		return "address"
	case s.Name != "" && strings.EqualFold(s.Name, other.Name),
		s.UsesHost && Target{Address: s.Address}.getHost() == other.getHost():
		return SharedName
	}
	return ""
}

// SharedName is the result of FindSharedIdentifier if only the names or the hosts are equal,
// which they also are for several daemons of one machine.
const SharedName = "name or host"

// expandMachineID returns arguments with the placeholder replaced. If that is a whole argument, each machine gets its own.
func (t Target) expandMachineID(arguments []string) (expanded []string) {
	for _, argument := range arguments {
		if argument == machineIDPlaceholder {
			expanded = append(expanded, strings.Split(t.MachineID, ",")...)
		} else {
			expanded = append(expanded, strings.ReplaceAll(argument, machineIDPlaceholder, t.MachineID))
		}
	}
	return expanded
}

// HasPlaceholder reports whether the arguments or the parameters of d contain placeholder.
func (d Device) HasPlaceholder(placeholder string) bool {
	return slices.ContainsFunc(slices.AppendSeq(slices.Clone(d.Arguments), maps.Values(d.Parameters)), func(value string) bool {
		return strings.Contains(value, placeholder)
	})
}

func (c Config) validateMachineID() error {
	switch {
	case c.MachineID != "" && !machineIDPattern.MatchString(c.MachineID):
		return fmt.Errorf("machine ID %.300q is invalid: expected up to 253 letters, digits and characters of \"_.:/@+=-\"", c.MachineID)
	case c.BatchSize < 0 || c.BatchSize > maxBatchSize:
		return fmt.Errorf("batch_size is %d: expected 1 to %d", c.BatchSize, maxBatchSize)
	case c.BatchSize > 1 && c.MachineID == "":
		return errors.New("batch_size needs machine_id_file, since a batch names its machines by their IDs")
	}
	for index, device := range c.Devices {
		switch isNamed := device.HasPlaceholder(machineIDPlaceholder); {
		case isNamed && c.MachineID == "":
			return fmt.Errorf("fence device %d (%q) uses %s, and machine_id_file is not set", index+1, device, machineIDPlaceholder)
		case !isNamed && c.MachineID != "":
			return fmt.Errorf("machine_id_file is set, and fence device %d (%q) has %s in no argument or parameter",
				index+1, device, machineIDPlaceholder)
		}
	}
	return nil
}

// checkBatchAgents needs the devices' Traits. A ClusterLabs agent would handle a list of plugs one after another.
func (c Config) checkBatchAgents() error {
	if index := slices.IndexFunc(c.Devices, Device.isClusterLabsAgent); index >= 0 && c.BatchSize > 1 {
		return fmt.Errorf("batch_size is %d, and fence device %d (%q) is a ClusterLabs agent: only a custom agent can fence a batch",
			c.BatchSize, index+1, c.Devices[index])
	}
	return nil
}

func (d Device) isClusterLabsAgent() bool { return d.Traits.AgentName != "" }
