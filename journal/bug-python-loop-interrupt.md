# On CPython 3.13 and later, an interrupt leaked a range lock

**Found.** A model-made test of the clients found it. It took about 250 interrupts.

**Cause.** These versions leave a loop's backward jump out of the exception table if the loop's body ends with an `if`. An
interrupt there skips the enclosing `except`.

**Fix.** A scan of the package's bytecode on 3.14 listed every such jump. Two were inside a `try` that cleans up: in
`RangeOwner._change` and `BaseLock._acquire`. Their loops are now functions of their own.

**Cost.** None measured.

**Test.** `test_interrupts_leak_no_range` failed on 3.14 without the fix. CI now also runs the tests on 3.14.
