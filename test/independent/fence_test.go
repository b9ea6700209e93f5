package independent

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
)

// The actions that runFenceRole sends to the harness.
const (
	actionPowerOff   = "off"   // the harness kills the machine's processes
	actionLocalAgent = "local" // `loftlock cluster fence-agent` is about to kill them
	actionPostFence  = "post"  // post_fence_command
)

func (c *cluster) serveFenceRequests(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			var number int
			var action string
			if _, err := fmt.Fscanln(connection, &number, &action); err != nil || c.isFenceFailing.Load() ||
				(c.isAgentFailing.Load() && action != actionPostFence) {
				return
			}
			c.recordEvent(event{Type: eventFence, Node: number, Detail: action})
			switch action {
			case actionPowerOff:
				c.powerOff(c.machines[number-1], "fenced")
			case actionLocalAgent:
				c.expectKills(c.machines[number-1])
			}
			fmt.Fprintln(connection, "done")
		}()
	}
}

// expectKills records the kills that the local agent must perform, and performs none. A client that the agent misses keeps writing.
func (c *cluster) expectKills(m *machine) {
	m.signalDaemon(0, "fenced")
	for _, client := range listClients(m) {
		if client.settings.Interface != "run" && client.settings.Interface != "mount" { // Only their descendants are connected.
			client.recordKill()
		}
	}
}

// runFenceRole is the fence agent and the post_fence_command. Its arguments are the
// harness's socket, the action and, for actionLocalAgent, the agent's command line.
func runFenceRole(arguments []string) error {
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: arguments[0]})
	if err != nil {
		return err
	}
	defer connection.Close()
	fmt.Fprintln(connection, os.Getenv("LOFTLOCK_NODE"), arguments[1])
	if _, err := bufio.NewReader(connection).ReadString('\n'); err != nil {
		return err
	}
	if arguments[1] != actionLocalAgent {
		_, err := io.Copy(io.Discard, os.Stdin)
		return err
	}
	agent := exec.Command(arguments[2], arguments[3:]...)
	agent.Stdin, agent.Stderr = os.Stdin, os.Stderr
	return agent.Run()
}
