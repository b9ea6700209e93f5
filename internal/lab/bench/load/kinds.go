package load

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/workload"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// clientKinds maps the kinds of the workload and the history to the public client's.
var clientKinds = [resource.KindCount]loftlock.Kind{resource.Meta: loftlock.Meta, resource.Write: loftlock.Write, resource.Open: loftlock.Open}

func toResourceKind(kind loftlock.Kind) resource.Kind {
	return resource.Kind(slices.Index(clientKinds[:], kind))
}

func toFileModes(modes workload.Modes) (fileModes loftlock.FileModes) {
	for kind, mode := range modes {
		fileModes[clientKinds[kind]] = toClientMode(mode)
	}
	return fileModes
}

// ToResourceMode returns the mode of the workload and the history for a valid mode of the public client.
func ToResourceMode(mode loftlock.Mode) resource.Mode { return resource.Mode(mode - loftlock.NL) }

func toClientMode(mode resource.Mode) loftlock.Mode {
	if mode == resource.NoMode {
		return loftlock.NoMode
	}
	return loftlock.NL + loftlock.Mode(mode)
}
