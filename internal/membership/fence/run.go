package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The ClusterLabs library prints these after the action "reboot", and after an action "off" that has changed nothing.
const (
	rebootMessage     = "Success: Rebooted"
	alreadyOffMessage = "Success: Already OFF"
)

// hypervisorAgentPattern matches the agents that can report a suspended or hibernated virtual machine as off.
// Their action "on" resumes it, with its lock holders.
var hypervisorAgentPattern = regexp.MustCompile(
	`^fence_(aliyun|aws|azure_arm|nutanix_ahv|ovm|pve|rhevm|skalar|vbox|virsh|vmware.*|xenapi)$`)

// Target identifies the incarnation that is fenced. Programs receive it in the
// variables LOFTLOCK_NODE, LOFTLOCK_NODE_NAME, LOFTLOCK_NODE_ADDRESS,
// LOFTLOCK_INCARNATION and LOFTLOCK_MACHINE_ID.
type Target struct {
	Node        uint32
	Name        string
	Address     string
	Incarnation uint64
	// MachineID is that of the Config. The target of a batch has only this field, as a list with commas.
	MachineID string
	// IsNodeAutomatic says that other machines have the same configuration. Only Prepare uses it.
	IsNodeAutomatic bool
}

// ExpandPlaceholders replaces {node}, {name} and {host} in text with the target's.
func (t Target) ExpandPlaceholders(text string) string {
	return strings.NewReplacer("{node}", fmt.Sprint(t.Node), "{name}", t.Name, "{host}", t.getHost()).Replace(text)
}

func (t Target) getHost() string {
	host, _, _ := net.SplitHostPort(t.Address)
	return host
}

// ExpandDevice returns a copy of device with the placeholders in its arguments and parameters replaced.
func (t Target) ExpandDevice(device Device) Device {
	device.Arguments, device.Parameters = slices.Clone(device.Arguments), maps.Clone(device.Parameters)
	for index, argument := range device.Arguments {
		device.Arguments[index] = t.ExpandPlaceholders(argument)
	}
	for key, value := range device.Parameters {
		device.Parameters[key] = t.ExpandPlaceholders(value)
	}
	return device
}

// RunAgents makes one attempt to fence target. It returns nil once one device,
// or every device of one group, has confirmed the fence.
func RunAgents(ctx context.Context, config Config, target Target) error {
	var failures []string
	for _, group := range config.listGroups() {
		if ctx.Err() != nil {
			break
		}
		err := runGroup(ctx, group, target)
		if err == nil {
			return nil
		}
		failures = append(failures, err.Error())
	}
	if len(failures) == 0 {
		return cmp.Or(ctx.Err(), errors.New("no fence device is configured"))
	}
	return errors.New(strings.Join(failures, "; "))
}

// RunPostFenceCommand runs config.PostFenceCommand once for target. It expands
// the placeholders only now, because config may be the coordinator's own.
func RunPostFenceCommand(ctx context.Context, config Config, target Target) error {
	if len(config.PostFenceCommand) == 0 {
		return nil
	}
	timeout := cmp.Or(config.PostFenceTimeout, DefaultPostFenceTimeout)
	arguments := make([]string, len(config.PostFenceCommand))
	for index, argument := range config.PostFenceCommand {
		arguments[index] = target.ExpandPlaceholders(argument)
	}
	arguments = target.expandMachineID(arguments)
	if output, err := runProgram(ctx, arguments, "", target, timeout); err != nil {
		return fmt.Errorf("post_fence_command %q: %w%s", config.PostFenceCommand[0], err, quoteOutput(output))
	}
	return nil
}

func runGroup(ctx context.Context, devices []Device, target Target) error {
	for _, device := range devices {
		mayBeSuspended, err := device.fenceTarget(ctx, target)
		if err != nil {
			return fmt.Errorf("device %q: %w", device, err)
		}
		if device.needsPowerOn() && !mayBeSuspended {
			device.powerOn(ctx, target)
		}
	}
	return nil
}

// maxPowerOnWait is the time for which the action "on" can delay the result of a fence.
const maxPowerOnWait = 5 * time.Second

// powerOn runs the action "on". After maxPowerOnWait it returns, and only the timeout of d or the exit of this process
// ends the agent. A late "on" cannot harm a node that has rejoined.
func (d Device) powerOn(ctx context.Context, target Target) {
	agentContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	detach := context.AfterFunc(ctx, cancel)
	defer detach()
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		// The node was off, so it is fenced. Reporting a failure would power-cycle it at each retry.
		_, _ = d.runAction(agentContext, actionOn, target)
	}()
	select {
	case <-done:
	case <-time.After(maxPowerOnWait):
	}
}

func (d Device) fenceTarget(ctx context.Context, target Target) (mayBeSuspended bool, err error) {
	// The agent on this machine need not be the one that the target has checked.
	if err := d.checkArguments(); err != nil {
		return false, err
	}
	ctx, cancel := withKillTimeout(ctx, d.getTimeout())
	defer cancel()
	action := cmp.Or(d.Action, actionOff)
	if d.needsPowerOn() {
		action = actionOff
	}
	output, err := d.runAction(ctx, action, target)
	if err != nil {
		return false, err
	}
	if d.Group != "" && strings.Contains(output, rebootMessage) {
		return false, fmt.Errorf("the agent rebooted instead of turning off, so group %q was never off as a whole",
			d.Group)
	}
	mayBeSuspended = strings.Contains(output, alreadyOffMessage) &&
		slices.ContainsFunc(d.listAgentNames(), hypervisorAgentPattern.MatchString)
	if err := d.waitForStoppedInstance(ctx, target); err != nil {
		return false, err
	}
	return mayBeSuspended, d.checkReservations(ctx, target)
}

// runAction runs the agent once. The output may hold secrets, and the error holds none.
func (d Device) runAction(ctx context.Context, action string, target Target) (output string, err error) {
	if d.SealedParameters != nil {
		return "", errSealed
	}
	arguments := append([]string{d.Agent}, target.expandMachineID(d.Arguments)...)
	output, err = runProgram(ctx, arguments, d.formatInput(action, target), target, d.getTimeout())
	if err != nil {
		return output, fmt.Errorf("%w%s", err, quoteOutput(d.sanitizeOutput(ctx, output, target)))
	}
	return output, nil
}

// formatInput returns the agent's standard input. The last duplicate of a key
// applies, so Parameters can override the defaults but not the action.
func (d Device) formatInput(action string, target Target) string {
	var input strings.Builder
	if target.Name != "" && !strings.ContainsAny(target.Name, "\r\n") {
		fmt.Fprintf(&input, "nodename=%s\n", target.Name)
	}
	fmt.Fprintf(&input, "node=%d\nincarnation=%d\n", target.Node, target.Incarnation)
	for _, key := range slices.Sorted(maps.Keys(d.Parameters)) {
		fmt.Fprintf(&input, "%s=%s\n", key, strings.ReplaceAll(d.Parameters[key], machineIDPlaceholder, target.MachineID))
	}
	fmt.Fprintf(&input, "action=%s\n", action)
	return input.String()
}
