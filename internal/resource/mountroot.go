package resource

import "bytes"

// MountRoot is the directory of its FUSE file system as which a mount with --allow-other serves its source.
const MountRoot = "/.loftlock-root"

// RemoveMountRoot returns name without the components MountRoot, if it is the name of a path on a mount (docs/paths.md). A client
// that takes the mount table literally includes one, and must still conflict with all others. It does not modify name.
func RemoveMountRoot(name []byte) []byte {
	hasPrefix := func(prefix string) bool { return len(name) > len(prefix) && string(name[:len(prefix)]) == prefix }
	if !hasPrefix("path/") && !hasPrefix("source/./") && !hasPrefix("//loftlock-") || !bytes.Contains(name, []byte(MountRoot)) {
		return name
	}
	var cleaned []byte
	for component := range bytes.SplitSeq(name, []byte("/")) {
		if string(component) != MountRoot[1:] {
			cleaned = append(append(cleaned, component...), '/')
		}
	}
	// The name of the root is its family and a slash.
	if family := cleaned[:len(cleaned)-1]; !isPathFamily(family) {
		return family
	}
	return cleaned
}

func isPathFamily(name []byte) bool {
	if rest, hasVolume := bytes.CutPrefix(name, []byte("//loftlock-")); hasVolume {
		_, name, _ = bytes.Cut(rest, []byte("/"))
	}
	return string(name) == "path" || string(name) == "source/."
}
