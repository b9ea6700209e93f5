package fence

import (
	"context"
	"errors"
	"os"
	"os/exec"
)

// HostError reports a program or file that this machine lacks. The same configuration may work on another.
type HostError struct {
	// Key is the configuration key or the agent's parameter that names the program or file.
	Key   string
	Cause error
}

func (e *HostError) Error() string { return e.Key + ": " + e.Cause.Error() }

func (e *HostError) Unwrap() error { return e.Cause }

func (s agentSettings) checkFiles() error {
	for _, name := range []string{"identity_file", "tlscert", "tlskey", "tlscacert", "kubeconfig", "openrc"} {
		if path := s.getValue(name); path != "" && s.keys[name] != "" {
			if _, err := os.Stat(path); err != nil {
				return &HostError{Key: name, Cause: err}
			}
		}
	}
	return nil
}

// checkPrograms looks for the programs that the agent runs. validate-all exits before the agent's own test.
func (s agentSettings) checkPrograms() error {
	for _, parameter := range s.Parameters {
		if s.isProgramUsed(parameter.Name) {
			if _, err := exec.LookPath(s.getValue(parameter.Name)); err != nil {
				return &HostError{Key: parameter.Name, Cause: err}
			}
		}
	}
	return nil
}

// isProgramUsed reports whether the parameter name holds a program that the agent runs on this machine.
func (s agentSettings) isProgramUsed(name string) bool {
	switch name {
	case "amttool_path", "ipmitool_path", "mpathpersist_path", "openstack_path", "powerman_path", "sbd_path",
		"sg_persist_path", "sg_turs_path", "snmpget_path", "snmpset_path", "snmpwalk_path":
		return true
	case "ssh_path":
		return s.isEnabled("ssh")
	case "telnet_path":
		return !s.isEnabled("ssh")
	case "sudo_path": // An agent that logs in with SSH runs sudo on the other machine.
		return s.isEnabled("use_sudo") && !s.hasParameter("ssh_path")
	case "gnutlscli_path": // Every agent with TLS lists it, and only fence_ilo runs it.
		return s.hasParameter("ribcl_version")
	}
	return false
}

type skipsPasswordCheckKey struct{}

// WithoutPasswordCheck makes Prepare run no password script under the result.
func WithoutPasswordCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, skipsPasswordCheckKey{}, true)
}

// checkPasswordScripts runs each script as the agent does, with the shell. The password stays in that shell.
func (s agentSettings) checkPasswordScripts(ctx context.Context, target Target) error {
	for _, name := range []string{"password_script", "snmp_priv_passwd_script"} {
		script := s.getValue(name)
		if script == "" || ctx.Value(skipsPasswordCheckKey{}) != nil {
			continue
		}
		arguments := []string{"/bin/sh", "-c", `read -r script; test -n "$(eval "$script")"`}
		if _, err := runProgram(ctx, arguments, script, target, inspectionTimeout); err != nil {
			return &HostError{Key: name, Cause: errors.New("the script is missing, hangs or prints no password")}
		}
	}
	return nil
}
