# A string or an array in place of a table was dropped silently

**Found by** a model-made test of the configuration.

**Symptom.** With `parameters = ["outlet=7"]`, the fence agent ran without the outlet.

**Cause.** The TOML decoder ignores any value but a table for a map.

**Fix.** `fence.device.parameters` and `address_overrides` are decoded a second time without a type, and must be tables.

**Cost.** A file with that mistake no longer starts a daemon. `serve --check` reports it.

**Tests.** `TestLoadNamesTheCause`.
