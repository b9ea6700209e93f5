# An open FIFO gave `ESTALE` 2 s after its removal

**Found by** a model-made test of the shell idiom `mkfifo p; exec 3<>p; rm p`.

**Cause.** Linux opens a FIFO without a request, so the mount closed its descriptor as idle, and the source freed the inode.

**Fix.** A FIFO keeps its descriptor until the kernel forgets it, as a directory does. From Linux 6.18, so does any file whose removal the mount sees while it has the descriptor.

**Test.** `TestRemovedFile/FIFOStaysUsable`.
