// Package lockfs is a FUSE passthrough file system that takes Loftlock's locks
// for unmodified programs. docs/mount.md describes its behavior, and docs/mount-architecture.md its parts.
//
// Two rules prevent deadlock. An operation pins locks in the order of compareClaims. A revocation waits only for
// those pins and for kernel invalidations, none of which waits without limit for a cluster lock.
//
// # Caching
//
// The kernel caches only what a held lock covers, and the mount invalidates it before the release. Entries and
// attributes also expire after 1 s, or with the node's lease if that is sooner.
//
//   - Attributes: Always
//   - Existing directory entries: Except for 2 s after a conflict on the entry or its directory. Before Linux 6.2, the
//     entry of a directory lasts only 20 ms
//   - Missing names: For 0.1 s, except for 2 s after a conflict on the directory, or a local change of it
//   - Listings: None
//   - Data of a file opened read-only: In the page cache. From Linux 6.6, not if it was opened within 2 s of a
//     conflict
//   - read and write on a file opened for writing: None, so use large buffers. Before Linux 6.6, a file opened
//     read-write without O_APPEND is written through the page cache
//   - Pages of mmap: Kept under the write lock, in EX while the file is open read-write
//   - The size of an open file: Always, since each change is published (sizebarrier.go)
//
// Opening beauty.1001.exr for reading also try-locks the next two frames, and a scan of a directory the next files.
package lockfs
