package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// version overrides the module version when it is set with -ldflags "-X main.version=...".
var version string

// formatVersion returns the text of --version.
func formatVersion() string {
	moduleVersion := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = cmp.Or(info.Main.Version, moduleVersion)
	}
	return fmt.Sprintf("%s, client protocol %d, %s",
		cmp.Or(version, moduleVersion), wire.MaxClientVersion, runtime.Version())
}
