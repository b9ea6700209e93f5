package daemon

import (
	"cmp"
	"runtime/debug"
)

const modulePath = "github.com/lofthouse-pictures/loftlock"

// ReadModuleVersion returns the version of this module in the running program, which may embed the daemon.
func ReadModuleVersion() string {
	version := ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, module := range append([]*debug.Module{&info.Main}, info.Deps...) {
			if module.Path == modulePath {
				version = module.Version
			}
		}
	}
	return cmp.Or(version, "(devel)")
}
