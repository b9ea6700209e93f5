# `rename` gave `ESTALE` after a copy-up in an overlay source

**Found by** a model-made test of the accepted file system types.

**Cause.** Without file handles, the birth time tells the successive files of one inode number apart, and a copy-up changes it. The directory then had two nodes.

**Fix.** On overlayfs a node keeps its identity while it has its descriptor, which keeps the number from being reused.

**Test.** `TestRenameAfterCopyUp`.
