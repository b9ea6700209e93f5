# A cached read gave `EIO` beside an append after another node's truncation

**Found by** the model-made random test of the mount, on a loaded machine.

**Cause.** The append's reply makes the kernel's size too large, so the read waited for the end of that call, which waited for the read's page. The read
could also start a refresh that the append outdated at once. Under load, a refresh that only lacked a processor was taken as blocked, and got reads failed.

**Fix.** A write first lowers the kernel's size itself, and lets pending reads finish before such a reply. A runnable refresh is awaited.

**Cost.** Such an append can wait 250 ms for readers.

**Test.** `TestReadBesideAppendAfterTruncation`.
