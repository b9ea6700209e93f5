package fence

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// An agent's protocol is read from its file and never found by running it: a script
// that ignores the action would answer a request for its metadata by turning the node off.

// maxAgentFileBytes bounds the search. The largest ClusterLabs agent has less than 100 KiB.
const maxAgentFileBytes = 256 << 10

var (
	libraryImportPattern = regexp.MustCompile(`(?m)^\s*(from|import) fencing\b`)
	metadataPattern      = regexp.MustCompile(`<resource-agent\s`)
	// storageAgentPattern matches a line of a script that names a storage agent outside a comment.
	storageAgentPattern = regexp.MustCompile(`(?m)^[^#\n]*\b(fence_(scsi|mpath|brocade|cisco_mds|ifmib|sanbox2))\b`)
	// networkAgentPattern does the same for the agents and options that disconnect a running node.
	networkAgentPattern = regexp.MustCompile(`(?m)^[^#\n]*\b(fence_aws_vpc_net|network[-_]fencing)\b`)

	errRebootWithoutPower = errors.New(`action is "reboot", and the agent does not switch power: use "off"`)

	errArguments = errors.New("arguments is set, and a ClusterLabs agent with arguments ignores its parameters and " +
		`its action, and reboots: write each "--some-name=VALUE" as some_name = "VALUE" in parameters`)
)

// agentFile is the start of an agent's program file.
type agentFile []byte

func readAgentFile(agent string) (agentFile, error) {
	path, err := exec.LookPath(agent)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if errors.Is(err, os.ErrPermission) {
		return agentFile{}, nil // A binary runs without read permission.
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxAgentFileBytes))
}

// getAgentName returns the base name of the agent's file, after resolving symbolic links if it exists.
func (d Device) getAgentName() string {
	path, err := exec.LookPath(d.Agent)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		path = d.Agent
	}
	return filepath.Base(path)
}

// listAgentNames returns the names of the agent's file and in its metadata.
func (d Device) listAgentNames() []string { return []string{d.getAgentName(), d.Traits.AgentName} }

func (f agentFile) isScript() bool { return bytes.HasPrefix(f, []byte("#!")) }

// isClusterLabsAgent reports whether the agent uses the ClusterLabs library or is one of the
// project's compiled agents. Both read either their arguments or their standard input.
func (f agentFile) isClusterLabsAgent() bool {
	if f.isScript() {
		return libraryImportPattern.Match(f)
	}
	return metadataPattern.Match(f)
}

// checkArguments returns errArguments if d's agent would ignore its standard input.
func (d Device) checkArguments() error {
	if len(d.Arguments) == 0 {
		return nil
	}
	file, _ := readAgentFile(d.Agent) // Running the agent reports that it is missing.
	if d.Protocol == ProtocolClusterLabs || file.isClusterLabsAgent() {
		return errArguments
	}
	return nil
}

// detectProtocol returns d.Protocol or its default.
func (d Device) detectProtocol(file agentFile) (string, error) {
	if err := d.checkArguments(); err != nil {
		return "", err
	}
	if d.Protocol == ProtocolClusterLabs ||
		d.Protocol == "" && (file.isClusterLabsAgent() || metadataPattern.Match(file) && len(d.Arguments) == 0) {
		return ProtocolClusterLabs, nil
	}
	text := strings.Join(d.Arguments, "\n")
	if file.isScript() {
		text += "\n" + string(file)
	}
	if d.Action == actionReboot && networkAgentPattern.MatchString(d.getAgentName()+"\n"+text) {
		return "", errRebootWithoutPower
	}
	if match := storageAgentPattern.FindStringSubmatch(text); match != nil && d.Protocol == "" {
		return "", fmt.Errorf(`the agent runs %s, which fences nothing unless its action "on" has run: `+
			`set protocol = %q if the agent passes its standard input on, or %q if something else runs "on"`,
			match[1], ProtocolClusterLabs, ProtocolCustom)
	}
	return ProtocolCustom, nil
}
