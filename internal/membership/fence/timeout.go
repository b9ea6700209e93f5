package fence

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// loginPromptCount is the most prompts for which the library waits login_timeout: host key, user, password, shell.
	loginPromptCount = 4
	// maxPollSeconds is the allowance for one poll of the power state: the library's default for a command.
	// Agents with a larger power_timeout use it as the number of polls.
	maxPollSeconds = 20
	// maxParameterSeconds keeps products of parameters from overflowing.
	maxParameterSeconds = 3600
)

// setTimeout gives d the time after which its agent has given up by itself, unless d has a
// Timeout. It returns an error if that ends before the agent's unconditional sleeps do.
//
// The library's action "off" logs in, reads the state of each plug, switches it, sleeps for
// power_wait, and then polls up to power_timeout times. Each command may take power_timeout.
func (d *Device) setTimeout(s agentSettings) error {
	plugCount := 1 + strings.Count(s.getValue("plug"), cmp.Or(s.getValue("plug_separator"), ","))
	sleepDuration := time.Duration(s.getSeconds("delay")+plugCount*s.getSeconds("power_wait")) * time.Second
	if d.Timeout != 0 {
		if d.Timeout <= sleepDuration {
			return fmt.Errorf("timeout is %v, and the agent sleeps for %v (delay and power_wait): raise or remove it",
				d.Timeout, sleepDuration)
		}
		return nil
	}
	pollCount := s.getTimeoutSeconds("power_timeout")
	commandSeconds := max(pollCount, s.getTimeoutSeconds("shell_timeout"))
	pollSeconds := plugCount*min(commandSeconds, maxPollSeconds) + max(s.getSeconds("stonith_status_sleep"), 1)
	totalSeconds := loginPromptCount*s.getTimeoutSeconds("login_timeout") + 2*plugCount*commandSeconds
	totalSeconds += pollCount*pollSeconds + s.getTimeoutSeconds("timeout") + s.getTimeoutSeconds("operation_timeout")
	d.Timeout = max(sleepDuration+time.Duration(totalSeconds)*time.Second, DefaultAgentTimeout)
	return nil
}

func (s agentSettings) getSeconds(name string) int { return parseSeconds(s.getValue(name)) }

// getTimeoutSeconds replaces zero, with which the agent would wait without limit, by the parameter's default.
func (s agentSettings) getTimeoutSeconds(name string) int {
	return cmp.Or(s.getSeconds(name), parseSeconds(s.getDefault(name)))
}

// parseSeconds returns zero for an invalid number, which validate-all reports.
func parseSeconds(text string) int {
	seconds, _ := strconv.Atoi(strings.TrimSpace(text))
	return min(max(seconds, 0), maxParameterSeconds)
}
