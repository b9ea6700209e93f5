package resource

// MountRoot is the directory of its FUSE file system as which a mount with --allow-other serves its source.
const MountRoot = "/.loftlock-root"
