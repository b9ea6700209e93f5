package main

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/lofthouse-pictures/loftlock/internal/daemon"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// version overrides the module version when it is set with -ldflags "-X main.version=...".
var version string

// formatVersion returns the text of --version.
func formatVersion() string {
	return fmt.Sprintf("%s, client protocol %d, %s",
		cmp.Or(version, daemon.ReadModuleVersion()), wire.MaxClientVersion, runtime.Version())
}
