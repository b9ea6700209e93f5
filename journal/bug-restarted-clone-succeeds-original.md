# A restarted clone became the successor of its running original

**Found by** a model-made test.

**Symptom.** A block-level clone of a running node booted, had its daemon restarted once, and took over the IP address. It joined as the successor and released the original's locks
without a fence. Two jobs held EX and wrote for about 4 s.

**Cause.** The client registry hid the incarnations of an earlier boot only from the first daemon of a boot. The coordinator believed the joiner's list, which comes from a disk that can be copied.

**Fix.** The voters record hashes of each member's boot ID and product UUID. A joiner with another boot ID counts as rebooted whatever its disk says, and one on other hardware has no
restart proof. That also covers a clone that has joined under another number, and so has overwritten its stored host. The registry separates the incarnations of earlier boots, which
covers a member that an earlier release has admitted.

**Not covered.** A clone of a virtual machine's memory has the same boot ID.

**Cost.** Two numbers in each record on the voters. The stored format stays.

**Tests.** `TestCloneWithoutARecordOfItsBootGetsItsOriginalFenced`, `TestIncarnationOfAnEarlierBootIsNeverReplaceable`.
