package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
)

// auxiliaryAgentPattern matches the agents whose success does not stop a node, according to their manuals.
var auxiliaryAgentPattern = regexp.MustCompile(`^fence_(heuristics_.*|ack_manual|compute|crosslink|evacuate)$`)

// nonPowerAgentPattern matches the descriptions of agents that leave the node running, or may do so.
// Many power switches call themselves "I/O Fencing" agents, so that term says nothing.
var nonPowerAgentPattern = regexp.MustCompile(
	`(?i)\bis an? (network|fabric|storage)( and power)? fenc|\bsecurity groups\b`)

// crashAgent confirms a fence only when the node's kernel has crashed.
const crashAgent = "fence_kdump"

// Prepare checks config against the agents on this machine and contacts no device.
// It returns the configuration with which target is to be fenced: each ClusterLabs
// agent has its Traits and Timeout. The error is a *HostError only if no other fault was found.
func Prepare(ctx context.Context, config Config, target Target) (Config, error) {
	if err := cmp.Or(config.Validate(), config.CheckLength(), config.checkAgentRoles(), config.checkIdentifiers(target)); err != nil {
		return Config{}, fmt.Errorf("[fence]: %w", err)
	}
	var hostError error
	config.Devices = slices.Clone(config.Devices)
	for index := range config.Devices {
		device := &config.Devices[index]
		hasPlaceholder := slices.ContainsFunc([]string{"{name}", "{host}", machineIDPlaceholder}, device.HasPlaceholder)
		config.UsesName, config.UsesHost = config.UsesName || device.HasPlaceholder("{name}"), config.UsesHost || device.HasPlaceholder("{host}")
		*device = target.ExpandDevice(*device)
		err := device.prepare(ctx, target)
		if err == nil && target.IsNodeAutomatic && !hasPlaceholder && device.selectsMachine() {
			err = errors.New(`with node = "auto" it would fence one machine for all workers: name the machine by {machine_id}, {name} or {host}`)
		}
		if err != nil {
			err = fmt.Errorf("fence device %d (%q): %w", index+1, device, err)
			if _, isHostError := errors.AsType[*HostError](err); !isHostError {
				return Config{}, err
			}
			hostError = cmp.Or(hostError, err)
		}
	}
	if err := cmp.Or(config.checkAgentRoles(), config.CheckLength(), config.checkBatchAgents()); err != nil { // The metadata is known now.
		return Config{}, fmt.Errorf("[fence]: %w", err)
	}
	if len(config.PostFenceCommand) > 0 && hostError == nil {
		if _, err := exec.LookPath(target.ExpandPlaceholders(config.PostFenceCommand[0])); err != nil {
			hostError = &HostError{Key: "fence.post_fence_command", Cause: err}
		}
	}
	return config, hostError
}

// selectsMachine reports whether the parameters of the prepared d, and not its target, decide which machine it stops.
func (d Device) selectsMachine() bool {
	isSelector := func(key string) bool { return d.Parameters[key] != "" }
	return d.isClusterLabsAgent() && !auxiliaryAgentPattern.MatchString(d.Traits.AgentName) &&
		slices.ContainsFunc([]string{"plug", "port", "uuid", "key", "nodename", "ip", "ipaddr"}, isSelector)
}

// checkAgentRoles returns an error if a group could succeed without stopping the node, or if none could stop it.
func (c Config) checkAgentRoles() error {
	canFence := len(c.Devices) == 0
	for _, group := range c.listGroups() {
		isProof, needsCrash := false, false
		for _, device := range group {
			names := device.listAgentNames()
			isProof = isProof || !slices.ContainsFunc(names, auxiliaryAgentPattern.MatchString)
			needsCrash = needsCrash || slices.Contains(names, crashAgent)
		}
		if !isProof {
			return fmt.Errorf("device %q does not stop a node: put it in a group with a device that does", group[0])
		}
		canFence = canFence || !needsCrash
	}
	if !canFence {
		return fmt.Errorf("%s succeeds only after a kernel crash: add a device outside its group", crashAgent)
	}
	return nil
}

func (d *Device) prepare(ctx context.Context, target Target) error {
	file, err := readAgentFile(d.Agent)
	if err != nil {
		return &HostError{Key: "fence.device.agent", Cause: err}
	}
	if protocol, err := d.detectProtocol(file); err != nil || protocol == ProtocolCustom {
		return err
	}
	agentMetadata, err := readMetadata(ctx, d.Agent)
	if err != nil {
		return err
	}
	if d.Parameters == nil {
		d.Parameters = make(map[string]string)
	}
	settings, err := newAgentSettings(agentMetadata, d.Parameters)
	if err != nil {
		return err
	}
	settings.removeDisabledFlags()
	_, hasNodeName := d.Parameters["nodename"]
	if !hasNodeName && settings.hasParameter("nodename") && settings.hasParameter("plug") {
		// For fence_scsi and fence_pve it is an old name of another parameter, which it would override.
		settings.setValue("nodename", "")
	}
	if name := "skip_race_check"; settings.hasParameter(name) {
		// Without it, fence_aws stops nothing from outside EC2. The quorum already keeps two nodes from fencing each other.
		settings.setValue(name, "1")
	}
	d.Traits = settings.getTraits()
	err = cmp.Or(
		d.checkAction(settings),
		d.normalizeReservation(settings),
		settings.checkParameters(),
		d.setTimeout(settings))
	if err != nil {
		return err
	}
	// Before validate-all, which fails on a missing file without saying that only this machine lacks it.
	if err := settings.checkFiles(); err != nil {
		return err
	}
	if settings.hasAction(actionValidate) {
		inspected := *d
		inspected.Timeout = inspectionTimeout
		if _, err := inspected.runAction(ctx, actionValidate, target); err != nil {
			return fmt.Errorf("action %q: %w", actionValidate, err)
		}
	}
	return cmp.Or(settings.checkPrograms(), settings.checkPasswordScripts(ctx, target))
}

func (s agentSettings) getTraits() Traits {
	traits := Traits{
		AgentName:          s.Name,
		NeedsUnfencing:     slices.Contains(s.Actions, declaredAction{Name: actionOn, IsAutomatic: true}),
		ReservationProgram: cmp.Or(s.getValue("sg_persist_path"), s.getValue("mpathpersist_path")),
	}
	traits.HasPowerOn = s.hasAction(actionOn) && !traits.NeedsUnfencing && !s.isNetworkFence()
	if s.hasAction(actionStatus) {
		traits.StatusAction = actionStatus
	} else if s.hasAction(actionMonitor) {
		traits.StatusAction = actionMonitor
	}
	return traits
}

// isNetworkFence reports whether the action "off" succeeds once the running node is disconnected, so that
// the action "on" would give its lock holders their access back. No attribute of the metadata says that.
func (s agentSettings) isNetworkFence() bool {
	return s.hasParameter("secg") || s.isEnabled("network_fencing") || nonPowerAgentPattern.MatchString(s.Description)
}

// checkAction never accepts an agent's own "reboot", whose method "cycle" can report success before the node is off.
func (d Device) checkAction(settings agentSettings) error {
	switch {
	case !settings.hasAction(actionOff):
		return errors.New(`the agent has no action "off", so it cannot verify that the node was off`)
	case d.Action == actionReboot && !d.Traits.HasPowerOn:
		return errRebootWithoutPower
	}
	return nil
}

// checkParameters finds the faults that validate-all accepts.
func (s agentSettings) checkParameters() error {
	for _, name := range []string{"help", "version", "usage", "missing_as_off", "earlyexit"} {
		// fence_zvmip enables missing_as_off itself, because z/VM does not list a guest that is off.
		if s.isEnabled(name) && s.keys[name] != "" {
			return fmt.Errorf("parameter %q lets the agent report success while the node runs: remove it", name)
		}
	}
	// fence_aws reports an instance as off from the start of its shutdown.
	if name := "skip_os_shutdown"; s.hasParameter(name) && !s.isEnabled(name) {
		return fmt.Errorf("parameter %q lets the agent report success while the node runs, unless it is true", name)
	}
	for _, parameter := range s.Parameters {
		name := s.findParameter(parameter.Name).Name
		isRequired := parameter.IsRequired
		switch name {
		case "action":
			isRequired = false
		case "nodename":
			isRequired = false // The default is the node's name.
		case "ip":
			isRequired = isRequired || s.keys[name] != ""
		case "plug":
			isRequired = !s.hasParameter("port_as_ip") && s.getValue("key") == "" && s.getValue("uuid") == ""
		case "pve_node":
			isRequired = !s.isEnabled("pve_node_auto") && s.getValue("nodename") == ""
		}
		if isRequired && s.getValue(name) == "" {
			return fmt.Errorf("parameter %q is required", name)
		}
	}
	return nil
}
