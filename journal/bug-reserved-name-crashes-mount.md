# One file name crashed the mount

**Found by** a model-made reading of go-fuse, and a test that was built from it.

**Symptom.** `copy_file_range` to `.go-fuse-epoll-hack` in the top directory of a mount without `--allow-other` ended the mount with a nil pointer.

**Cause.** go-fuse answers for that name itself, with a node and a handle that the mount does not know. It examines only a request's first node.

**Fix.** The mount fails that lookup with `EINVAL` before go-fuse sees it, so no such node exists. A real file of that name stays out of reach there.

**Test.** `TestReservedNameIsRefused`.
