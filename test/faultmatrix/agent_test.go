package faultmatrix

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	agentProgramName = "fence_matrix"
	// agentDuration is the time that the simulated power switch takes.
	agentDuration = 500 * time.Millisecond

	// The exit codes of a ClusterLabs fence agent.
	agentSucceeded = 0
	agentFailed    = 1
	agentStatusOff = 2
)

// runFenceAgent forwards a request in the ClusterLabs protocol to the test through a Unix socket. Like
// a management network, that works whatever the fault, so every fence that a daemon asks for happens.
func runFenceAgent() (exitCode int, err error) {
	parameters := map[string]string{}
	for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
		key, value, _ := strings.Cut(scanner.Text(), "=")
		parameters[key] = value
	}
	if action := parameters["action"]; action != "off" && action != "reboot" && action != "status" {
		return agentSucceeded, nil
	}
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: parameters["socket"]})
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	fmt.Fprintln(connection, parameters["action"], parameters["plug"])
	_, err = fmt.Fscanln(connection, &exitCode)
	return exitCode, err
}

// serveFenceRequests answers runFenceAgent until listener is closed.
func (c *cluster) serveFenceRequests(listener net.Listener) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		requests.Go(func() {
			defer connection.Close()
			var action string
			var node int
			if _, err := fmt.Fscanln(connection, &action, &node); err == nil {
				fmt.Fprintln(connection, c.runFenceAction(action, c.machines[node]))
			}
		})
	}
}

func (c *cluster) runFenceAction(action string, target *machine) (exitCode int) {
	switch {
	case c.isAgentFailing.Load():
		return agentFailed
	case action != "status":
		c.recorder.recordEvent(eventAgentRan, target.number)
		time.Sleep(agentDuration)
		target.cyclePower()
	case !target.isPoweredOn():
		return agentStatusOff
	}
	return agentSucceeded
}
