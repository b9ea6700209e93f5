# `fsync` did not write another node's mapped stores

**Found by** a model-made test that killed a mount after another node's `fsync`.

**Symptom.** The file had its old bytes.

**Cause.** `Fsync` took no lock, so the node with the dirty pages wrote nothing.

**Fix.** It first pins the write lock in PR.

**Cost.** An `fsync` on a node without that lock waits for it.

**Test.** `TestMappingBesideOtherIO/fsync_on_other_node`.
