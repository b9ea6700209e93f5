package fence

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"time"
)

const (
	awsAgent = "fence_aws"
	// instancePollInterval separates two queries for the state of an instance that is stopping.
	instancePollInterval = time.Second
)

var (
	// instanceStatePattern matches the line in which a verbose fence_aws logs the provider's answer.
	instanceStatePattern = regexp.MustCompile(`EC2 instance \S+ returned state: ([A-Z-]+)`)
	// hibernationAgentPattern matches the agents that report a hibernated machine as off.
	hibernationAgentPattern = regexp.MustCompile(`^fence_(aliyun|aws|azure_arm)$`)

	// resumeDevicePath has the number of the device with the kernel's hibernation image, or "0:0".
	resumeDevicePath = "/sys/power/resume"
)

// waitForStoppedInstance follows a successful "off". The versions of fence_aws with the parameter identity_method also
// report as off an instance that is still stopping, or that their account does not have. Only their log tells those apart.
func (d Device) waitForStoppedInstance(ctx context.Context, target Target) error {
	if !slices.Contains(d.listAgentNames(), awsAgent) {
		return nil
	}
	// The target may have checked another version of the agent.
	agentMetadata, err := readMetadata(ctx, d.Agent)
	if err != nil || agentMetadata.findParameter("identity_method") == nil {
		return err
	}
	parameters := map[string]string{}
	maps.Copy(parameters, d.Parameters)
	parameters["verbose"], parameters["verbose_level"], d.Parameters = "1", "1", parameters
	for _, key := range []string{"verbose-level", "quiet", "delay", "debug", "debug_file", "debug-file"} {
		delete(parameters, key)
	}
	for {
		output, err := d.runAction(ctx, actionStatus, target)
		match := instanceStatePattern.FindStringSubmatch(output)
		switch {
		case match == nil && err != nil && !isOffStatus(err):
			return fmt.Errorf("action %q: %w", actionStatus, err)
		case match == nil:
			return errors.New("the agent does not find the instance, which may run in another account or region")
		case match[1] == "STOPPED" || match[1] == "TERMINATED":
			return nil
		case match[1] != "STOPPING" && match[1] != "SHUTTING-DOWN":
			return fmt.Errorf("the instance is in the state %s after the action %q", match[1], actionOff)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the instance is still in the state %s: %w", match[1], context.Cause(ctx))
		case <-time.After(instancePollInterval):
		}
	}
}

// checkHibernation returns an error if this machine is set up to hibernate, and a device of c would take that for a fence.
// A provider can resume such a machine by itself, with its lock holders.
func (c Config) checkHibernation() error {
	resumeDevice, _ := os.ReadFile(resumeDevicePath) // A kernel without hibernation lacks the file.
	if resumeDevice = bytes.TrimSpace(resumeDevice); len(resumeDevice) == 0 || string(resumeDevice) == "0:0" {
		return nil
	}
	for _, device := range c.Devices {
		if slices.ContainsFunc(device.listAgentNames(), hibernationAgentPattern.MatchString) {
			return fmt.Errorf("fence device %q reports a hibernated machine as off, whose lock holders can resume, and %s is %s: "+
				"launch the machine without hibernation, or boot it with nohibernate", device, resumeDevicePath, resumeDevice)
		}
	}
	return nil
}
