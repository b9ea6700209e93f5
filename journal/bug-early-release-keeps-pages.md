# A killed mount's mappings rarely kept old data

**Found by** a model-made test of killed mounts. It failed once, and then passed 124 times.

**Symptom.** A mapping and `sendfile` returned the old data 20 s after the mount was killed and another node had written.

**Cause.** Inferred from the code. The daemon releases the device of an ended mount without advisory locks at once. If the goroutine that drops the pages
ran only afterwards, it took the release for a stop of the daemon, dropped nothing, and let the locks go.

**Fix.** The daemon records the exit first, and then drops the pages in any case.

**Tests.** `TestPagesAreDroppedAlthoughTheDeviceIsReleasedAtOnce` failed without the fix.
