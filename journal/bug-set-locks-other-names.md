# `run` silently locked other names than the user meant

**Found by** model-made tests of lists and frame patterns.

**Symptom.** A list in Windows-1252 or with quotation marks, and an output with `%04d`, `$F4` or `@@@@` beside an input with `####`, locked literal names that no file had.

**Cause.** Any bytes were a name, and `--frames` required a pattern in only one name of the set.

**Fix.** Such a name is refused with its cause, unless the component exists, since Linux allows any bytes. `--read` and `--write` remain for a missing name with odd bytes,
and a list without `--frames` for one that looks like a pattern.

**Cost.** An `lstat` for each suspicious name.

**Tests.** `TestInvalidSetIsUsageError`. `TestRunHoldsSetThroughRestart` has the names that exist.
