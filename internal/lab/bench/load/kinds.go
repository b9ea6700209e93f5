package load

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// clientKinds maps the kinds of the workload and the history to the public client's.
var clientKinds = [resource.KindCount]loftlock.Kind{
	resource.Meta: loftlock.Meta, resource.Write: loftlock.Write, resource.Open: loftlock.Open,
}

func toResourceKind(kind loftlock.Kind) resource.Kind {
	return resource.Kind(slices.Index(clientKinds[:], kind))
}

func toFileModes(modes workload.Modes) (fileModes loftlock.FileModes) {
	for kind, mode := range modes {
		fileModes[clientKinds[kind]] = toClientMode(mode)
	}
	return fileModes
}

func toClientMode(mode resource.Mode) loftlock.Mode {
	if mode == resource.NoMode {
		return loftlock.NoMode
	}
	return loftlock.NL + loftlock.Mode(mode)
}
