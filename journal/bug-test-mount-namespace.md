# `TestUnmount` failed beside any process that copies the mount namespace

**Found by** a model-made run of CI beside scripts that create mount namespaces.

**Symptom.** After an external unmount the mount's process did not exit, and the test timed out.

**Cause.** The tests mounted in the machine's namespace. A private copy of that namespace, made at that moment, keeps the file system
mounted, so the FUSE connection does not end.

**Fix.** `TestMain` of each package that mounts calls `clustertest.EnterMountNamespace`, which executes the test binary again in a private
namespace. Without the privilege it does nothing. A test that itself copies the namespace must not run in parallel with one that waits for an unmount.

**Test.** `TestMountNamespaceIsPrivate`. Beside a loop that made a copy every 30 ms and kept each for 100 s, `TestUnmount` failed before the
change and passed after it. Copies that lasted 2 s only delayed it.
