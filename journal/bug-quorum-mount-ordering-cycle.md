# The documented order after the mount of the quorum file is a cycle

**Found by** a model-made test: systemd computed boots with the packaged unit and the documented `After=`, and deleted the start job of the mount or of the daemon.

**Cause.** The daemon precedes `remote-fs-pre.target`, so that a storage agent unfences the node first. By default each network mount follows that target.

**Fix.** The documented drop-in is now for the mount. It replaces the default dependencies with the same ones without that target.

**Cost.** An existing drop-in with `After=` must be deleted. No machine was booted with the new one.

**Test.** `TestDocumentedOrderOfQuorumMountHasNoCycle` gives the text of the page to the test mode of systemd.
