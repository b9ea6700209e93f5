package main

import (
	"log/slog"

	"github.com/lofthouse-pictures/loftlock/internal/sys/residency"
)

const modulePath = "github.com/lofthouse-pictures/loftlock"

// otherCommandPackages has the prefixes of the large packages that a daemon never calls.
var otherCommandPackages = []string{
	modulePath + ".", modulePath + "/internal/client/", modulePath + "/internal/command/", modulePath + "/internal/lab/",
	modulePath + "/internal/linksearch", modulePath + "/internal/lockfs", modulePath + "/lockcache", modulePath + "/pathlock",
	"debug/", "github.com/cilium/", "github.com/spf13/", "github.com/tidwall/", "go/", "internal/zstd", "runtime/pprof", "text/template",
}

// trimExecutable gives back what the start and the other commands have added to a daemon's resident memory.
func trimExecutable(logger *slog.Logger) {
	if err := residency.TrimExecutable(otherCommandPackages); err != nil {
		logger.Debug("cannot unmap the unused pages of the executable", "error", err)
	}
}
