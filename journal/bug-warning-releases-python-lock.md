# A warning on a closed standard error released Python's lock

**Found by** a model-made test.

**Symptom.** A program that had been started without standard error lost its lock when a C library printed a warning.

**Cause.** The connection had descriptor 2, so the daemon received the text as a malformed frame.

**Fix.** Python creates its sockets, epoll objects, pins and writable files while the numbers of closed streams are occupied. The Go client duplicates its socket
above 2, for a program that closes a stream after its start. The C library already did that, and Go's runtime opens missing streams for `loftlock` itself.

**Cost.** One `open` and `close` for each such descriptor in Python.

**Tests.** Python's `test_closed_standard_streams_stay_closed`, and `TestDirectConnLeavesClosedStandardStreamClosed`.
