# The first access to a new mount got `EACCES`

**Found by** a model-made test that mounted while another node changed the root directory.

**Symptom.** `chdir` to the mountpoint was denied on 5 of 300 new mounts.

**Cause.** The kernel's root starts with mode 0, and the kernel discards a reply that an invalidation has overtaken. The mount took each inode's first reply as applied, which holds only for a lookup.

**Fix.** It verifies the root's mode in the kernel before that reply, as after a `chmod`.

**Cost.** One more request for each mount.

**Test.** `TestFirstPermissionCheckOfRoot`.
