package fence

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A member's Config comes from that member, and the coordinator runs it as root. So it may differ from a command
// in the coordinator's own configuration only in what identifies the member.

var (
	// identifierPattern excludes what a shell or an option parser would interpret, and path separators.
	identifierPattern = regexp.MustCompile(`^[\pL\pN_:][\pL\pN_.:@%+-]*$`)
	// variableValuePattern excludes what the agents' splitting of command lines would interpret.
	variableValuePattern = regexp.MustCompile(`^[^-\s"'\\][^\s"'\\]*$`)
	numberPattern        = regexp.MustCompile(`[0-9]+`)
)

// variableParameters select a machine or log in to its device. None names a program or a local file.
var variableParameters = strings.Fields(`
	auth cipher community hexadecimal_kg instance ip ipaddr ipport key login managed method node_name nodename passwd password
	plug port privlvl project pve_node region resourceGroup snmp_priv_passwd snmp_version switch systems_uri target username uuid zone`)

// defaultReservationPrograms are the defaults in the metadata of fence_scsi and fence_mpath.
var defaultReservationPrograms = []string{"sg_persist", "mpathpersist"}

// Allowlist has the commands that a node runs as the coordinator.
type Allowlist struct {
	// Self is that node. Its name and host in Commands stand for those of any member.
	Self Target
	// Commands are devices of which only Agent, Arguments and Parameters count. One without Parameters can be a post-fence command.
	Commands []Device
}

// ListCommands returns the devices and the post-fence command of c as elements of Allowlist.Commands.
func (c Config) ListCommands() []Device {
	if len(c.PostFenceCommand) == 0 {
		return c.Devices
	}
	return append(slices.Clone(c.Devices), Device{Agent: c.PostFenceCommand[0], Arguments: c.PostFenceCommand[1:]})
}

// Check returns an error unless the coordinator may run all programs of config for target.
func (a Allowlist) Check(config Config, target Target) error {
	if err := cmp.Or(config.Validate(), config.checkIdentifiers(target)); err != nil {
		return err
	}
	for index, command := range config.ListCommands() {
		if err := a.checkCommand(command, target); err != nil {
			label := "post_fence_command"
			if index < len(config.Devices) {
				label = fmt.Sprint("fence device ", index+1)
			}
			return fmt.Errorf("the configuration of node %d does not allow %s of node %d (%q): %w; add it to [[fence.allow]] on every server",
				a.Self.Node, label, target.Node, command.Agent, err)
		}
	}
	return nil
}

func (c Config) checkIdentifiers(target Target) error {
	for _, identifier := range []string{target.Name, target.getHost()} {
		if identifier != "" && len(c.ListCommands()) > 0 && !identifierPattern.MatchString(identifier) {
			return fmt.Errorf("name or host %q is unsafe for a fence program: use letters, digits and characters of \"_.:@%%+-\"", identifier)
		}
	}
	return nil
}

func (a Allowlist) checkCommand(command Device, target Target) error {
	if err := command.checkTraits(); err != nil {
		return err
	}
	err := errors.New("it names no such program")
	for _, allowed := range a.Commands {
		if allowed.Agent != command.Agent {
			continue
		}
		if err = a.compareCommands(allowed, command, target); err == nil {
			break
		}
	}
	return err
}

// compareCommands quotes no value, since any may be a secret.
func (a Allowlist) compareCommands(allowed, command Device, target Target) error {
	matches := func(allowedValue, value string) bool {
		return value == allowedValue || a.matchValue(allowedValue, value, target)
	}
	identifiers := []string{machineIDPlaceholder, "{name}", "{host}", "{node}", target.Name, target.getHost(), fmt.Sprint(target.Node)}
	addsOnlyIdentifiers := len(allowed.Arguments) == 0 &&
		!slices.ContainsFunc(command.Arguments, func(argument string) bool { return !slices.Contains(identifiers, argument) })
	if !addsOnlyIdentifiers && !slices.EqualFunc(allowed.Arguments, command.Arguments, matches) {
		return errors.New("its arguments differ")
	}
	for _, key := range slices.Sorted(maps.Keys(command.Parameters)) {
		value := command.Parameters[key]
		isVariable := slices.Contains(variableParameters, key) && variableValuePattern.MatchString(value)
		if !isVariable && numberPattern.ReplaceAllString(value, "") != "" && !matches(allowed.Parameters[key], value) {
			return fmt.Errorf("its parameter %q differs", key)
		}
	}
	return nil
}

// matchValue reports whether value differs from allowedValue only in numbers, and in the name and host of target.
func (a Allowlist) matchValue(allowedValue, value string, target Target) bool {
	candidates := []string{allowedValue, target.ExpandPlaceholders(allowedValue)}
	if a.Self.Name != "" && a.Self.getHost() != "" {
		candidates = append(candidates, strings.NewReplacer(a.Self.getHost(), target.getHost(), a.Self.Name, target.Name).Replace(allowedValue),
			strings.NewReplacer(a.Self.Name, target.Name, a.Self.getHost(), target.getHost()).Replace(allowedValue))
		wholeName := regexp.MustCompile(`\b` + regexp.QuoteMeta(a.Self.Name) + `\b`) // The name may also be a part of a constant word.
		candidates = append(candidates, wholeName.ReplaceAllLiteralString(allowedValue, target.Name))
	}
	shape := numberPattern.ReplaceAllString(value, "0")
	return slices.ContainsFunc(candidates, func(candidate string) bool { return numberPattern.ReplaceAllString(candidate, "0") == shape })
}

// checkTraits covers the Traits that become a program or a line of the agent's input.
func (d Device) checkTraits() error {
	program := d.Traits.ReservationProgram
	directory, name := filepath.Split(program)
	isDefault := slices.Contains(defaultReservationPrograms, name) && slices.Contains([]string{"", "/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/"}, directory)
	isParameter := program == d.Parameters["sg_persist_path"] || program == d.Parameters["mpathpersist_path"]
	if program != "" && !isDefault && !isParameter {
		return fmt.Errorf("it reads reservations with %q", program)
	}
	if !slices.Contains([]string{"", actionStatus, actionMonitor}, d.Traits.StatusAction) {
		return fmt.Errorf("it checks the status with the action %q", d.Traits.StatusAction)
	}
	return nil
}
