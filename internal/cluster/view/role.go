package view

import (
	"fmt"
	"strings"
)

// Role says which parts of the lock protocol a member runs.
type Role uint8

const (
	// RoleServer is a member that requests locks, masters groups and owns directory shards.
	RoleServer Role = iota
	// RoleWorker is a member that only requests locks.
	RoleWorker
)

// String returns the name of the role in the configuration.
func (r Role) String() string {
	if r == RoleWorker {
		return "worker"
	}
	return "server"
}

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (r *Role) UnmarshalText(text []byte) error {
	for _, role := range []Role{RoleServer, RoleWorker} {
		if strings.EqualFold(string(text), role.String()) {
			*r = role
			return nil
		}
	}
	return fmt.Errorf(`role %q is invalid: expected "server" or "worker"`, text)
}
