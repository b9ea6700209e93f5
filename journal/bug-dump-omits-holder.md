# GetLocks omitted a lock that was held throughout

**Found by** a model-made test that checked recorded histories, and then the simulator.

**Symptom.** About 1% of the answers lacked one of several combined shared locks while the others were released. An answer at the end of a restart could lack the restarted node's locks.

**Cause.** The members of a carrier were described by their present position, which changes when one leaves. A member that left for a conversion, and those of a silent node, were lost too.
A node that applied a view in the middle of an answer dropped the predecessor's entries, and a partial copy that awaited two nodes named one that had left.

**Fix.** A member keeps its index. A node remembers its last 256 members that left for a conversion, and names their IDs. An undescribed carrier counts as an omission, and an answer that
crosses a view is requested again. A partial copy names a member, also when it redirects to a child that the replay may yet fill. The simulator now checks every dump against its model.

**Tests.** The scripts `dump_of_changing_carrier` and `dump_after_first_of_two_replays`; `TestSeedsWithValuesAndRestarts`, of which 3 in 600 seeds showed the case of the view.
