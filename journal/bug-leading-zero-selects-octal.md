# `evict --pid 01002` means process 514

**Found by** a model-made test: the PID was read as octal.

**Cause.** The flag library takes the base of every integer flag from its prefix.

**Fix.** All integer flags of `loftlock` read digits as decimal, also after leading zeros.

**Cost.** A script that has relied on octal needs the prefix `0o`.

**Test.** `TestLeadingZeroOfAFlagIsNotOctal` tries every integer flag of every command.
