# A small server got healthy servers fenced

**Found by** a model-made test.

**Symptom.** A server of 300 KiB joined three of 1.5 GB that held 75,000 groups. Their event loops stalled for seconds, and they were fenced.

**Cause.** A group needed a standby from 4.5% of the smallest cap, so all did. The lists of such groups and of reservations were made for about twenty: each operation scanned them, and the housekeeping was quadratic.

**Fix.** The size is now the largest with which the survivors' unusable remainders stay within 4.5% of all effective caps, counting the whole reserve of a smaller server as unusable. The lists are indexed, and one housekeeping
visits at most 256 groups. It also ends the reservations of a group that is no longer large, which used to stay.

**Cost.** Beside a very small server, the window of concurrent rebuilds is still sized by that server.

**Tests.** `TestSmallServerMakesNoGroupLarge`, `TestReservationEndsOnceItsGroupIsNoLongerLarge`.
