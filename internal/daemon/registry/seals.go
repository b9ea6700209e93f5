package registry

import (
	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const sealsSuffix = ".seals"

// SavedSeals holds seals of one daemon, in a file beside the socket. Later releases decode it with encoding/gob.
type SavedSeals struct {
	Incarnation uint64
	// Stamp is zero if the daemon had stopped. Otherwise the file is current only while the flag of GetSealFlag has it.
	Stamp uint64
	// Filters is indexed by group key.
	Filters map[string]resource.Filter
	// ReplayedMembers lists the servers that had no predecessor.
	ReplayedMembers []view.MemberID
	// WorkerVersion is the latest version of the worker table that the daemon had heard of.
	WorkerVersion uint32
}

// SaveSeals replaces the file beside socketPath. It is not called concurrently.
func SaveSeals(socketPath string, seals SavedSeals) error {
	return replaceSavedFile(socketPath+sealsSuffix, seals, len(seals.Filters) == 0)
}

// readSavedSeals returns no filter if the file is missing, incomplete or outdated.
func readSavedSeals(path string, hasFlagValue map[uint64]bool) (seals SavedSeals) {
	if decodeSavedFile(path, &seals) != nil || seals.Stamp != 0 && !hasFlagValue[seals.Stamp] {
		return SavedSeals{}
	}
	return seals
}

// TakeSavedSeals returns what an earlier daemon has saved. It follows OpenMirror.
func (r *Registry) TakeSavedSeals() (seals SavedSeals) {
	seals, r.savedSeals = r.savedSeals, SavedSeals{}
	return seals
}

// GetSealFlag returns the flag for SavedSeals.Stamp. It follows OpenMirror.
func (r *Registry) GetSealFlag() IdleFlag { return r.sealFlag }
