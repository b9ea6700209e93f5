# A generator leaked its lock, or released another thread's

**Found.** A model-made test of the clients found it. asyncio's finalizer task closed a generator inside `async with` while a
second task held the same object.

**Cause.** The exit of a block guessed its hold: the only one, if there was only one.

**Fix.** A block that is entered inside a generator records that generator's frame in its hold, and its exit looks for it.

**Cost.** Entering and leaving a block each walk the stack.

**Test.** Both tests of `test_generators.py` failed without the fix.
