package recovery

import "github.com/lofthouse-pictures/loftlock/internal/cluster/view"

// ApplyWorkers follows the node's move to a view of the same epoch.
func (r *Recovery) ApplyWorkers(*view.View) {
	if r.WorkerChanges.HasRemoved {
		r.directory.UpdateUnreported()
	}
}
