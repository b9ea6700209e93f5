package lockfs

import (
	"fmt"
	"path"
	"path/filepath"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
)

// readNamedDirectory implements linksearch.Search.ReadDirectory for a mount whose user is no operator.
// It knows no directory on NFS, where a lookup without the locks could leave a stale entry in the cache.
func (fs *fileSystem) readNamedDirectory(name string) (entries []string, isKnown bool) {
	if fs.source.isNFS {
		return nil, false
	}
	descriptor, relativePath := fs.source.descriptor, "."
	if pathInMount, isPath := strings.CutPrefix(name, pathFamily); isPath {
		relativePath = path.Join(".", pathInMount)
	} else if pathInFileSystem, isSource := strings.CutPrefix(name, sourceFamily); isSource {
		relativePath, _ = filepath.Rel(fs.source.pathInFileSystem, path.Join("/", pathInFileSystem)) // Both are absolute.
	} else {
		fs.mutex.Lock()
		parent := fs.nodes.byInode[mountlink.ParseInode(name)]
		fs.mutex.Unlock()
		if parent == nil || !parent.isDirectory() || fs.nodes.referenceWithDescriptor(parent, 0) != nil {
			return nil, false
		}
		defer fs.nodes.dropReference(parent)
		descriptor = parent.descriptor
	}
	if !fs.source.canReach(relativePath) {
		return nil, false
	}
	return linksearch.ReadEntries(fmt.Sprintf("/proc/self/fd/%d/%s", descriptor, relativePath))
}
