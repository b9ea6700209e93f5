# A signal handler's TimeoutError released every lock of a Python process

**Found.** A model-made test of the clients found it. It took 9 to 51 alarms.

**Cause.** `check_descriptor` took any `OSError` for a closed descriptor, and `TimeoutError` is one. Other places suppressed it,
or recognized it only by a missing `errno`.

**Fix.** `reraise_interrupt` raises an exception again if its innermost frame is outside the package, which also covers a
handler's `OSError` with an `errno`. Each handler of `OSError` that can run on the main thread calls it, except the one around
asyncio's `add_reader`, whose real errors come from other packages. That one tests `errno`.

**Cost.** None measured.

**Test.** `test_os_error_from_handler_releases_no_other_lock` failed without the fix.
