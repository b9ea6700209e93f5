package faultmatrix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// namespace is a network namespace without a name. It ends with its descriptor and its processes.
type namespace struct{ file *os.File }

// createNamespace takes the namespace from a child process. A thread of this
// process would have to exit afterward, which kills the children that it has started.
func createNamespace(t *testing.T) namespace {
	t.Helper()
	child := exec.Command("sleep", "60")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	requireNoError(t, child.Start())
	file, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", child.Process.Pid))
	requireNoError(t, errors.Join(err, child.Process.Kill()))
	_ = child.Wait() // It reports the kill.
	t.Cleanup(func() { file.Close() })
	return namespace{file}
}

func (n namespace) getPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// getCommandPrefix returns the arguments that run a further command in the namespace.
func (n namespace) getCommandPrefix() []string { return []string{"nsenter", "--net=" + n.getPath()} }

func (n namespace) runCommand(input string, arguments ...string) (string, error) {
	commandLine := append(n.getCommandPrefix(), arguments...)
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%v with input %q: %w: %s", arguments, input, err, output)
	}
	return string(output), nil
}

// addFilter installs rules, by hook, as one nftables table, given as its family and name. Each rule needs a counter.
func (n namespace) addFilter(table string, rules map[string][]string) error {
	script := fmt.Sprintf("table %s {\n", table)
	for hook, hookRules := range rules {
		script += fmt.Sprintf("chain %[1]s {\ntype filter hook %[1]s priority 0\n", hook)
		script += strings.Join(hookRules, "\n") + "\n}\n"
	}
	_, err := n.runCommand(script+"}\n", "nft", "-f", "-")
	return err
}

var nonzeroCounterPattern = regexp.MustCompile(`counter packets [1-9]`)

// removeFilter undoes addFilter, and reports whether any rule has matched a packet.
func (n namespace) removeFilter(table string) (hasMatched bool, err error) {
	listing, listErr := n.runCommand("", "nft", "list", "table", table)
	_, err = n.runCommand("", "nft", "delete", "table", table)
	return nonzeroCounterPattern.MatchString(listing), errors.Join(listErr, err)
}

// network is one bridge, and a namespace for each node that is attached to it.
type network struct {
	bridge namespace
	nodes  map[int]namespace
}

// formatAddress returns an address from the range that RFC 5737 reserves for documentation.
func formatAddress(node int) string { return fmt.Sprint("192.0.2.", node) }

// formatAddressSet returns the addresses of nodes in the syntax of nftables.
func formatAddressSet(nodes []int) string {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, formatAddress(node))
	}
	return "{ " + strings.Join(addresses, ", ") + " }"
}

func createNetwork(t *testing.T, nodeCount int) *network {
	t.Helper()
	n := &network{bridge: createNamespace(t), nodes: map[int]namespace{}}
	script := "link add switch up type bridge\n"
	for node := 1; node <= nodeCount; node++ {
		n.nodes[node] = createNamespace(t)
		script += fmt.Sprintf("link add port%d up master switch type veth peer name eth0 netns %s\n",
			node, n.nodes[node].getPath())
	}
	_, err := n.bridge.runCommand(script, "ip", "-batch", "-")
	requireNoError(t, err)
	for node, nodeNamespace := range n.nodes {
		script = fmt.Sprintf("address add %s/24 dev eth0\nlink set eth0 up\nlink set lo up\n", formatAddress(node))
		_, err := nodeNamespace.runCommand(script, "ip", "-batch", "-")
		requireNoError(t, err)
	}
	return n
}

// setAttached attaches node to the bridge or detaches it. A detached node's kernel answers no packet.
func (n *network) setAttached(node int, isAttached bool) error {
	setting := "nomaster"
	if isAttached {
		setting = "master switch"
	}
	_, err := n.bridge.runCommand(fmt.Sprintf("link set port%d %s\n", node, setting), "ip", "-batch", "-")
	return err
}
