# Two machines voted under one ID

**Found by** a model-made test of operators' procedures.

**Symptom.** `init --add` numbered a new node 1, which took the vote while the real node 1 rebooted. Both then voted, and a partition gave two clusters and two holders.

**Cause.** `init --add` read the numbers from directories that the manual did not say to keep. Any disk could catch up as a voter, and nothing ended the daemon that had done so before.

**Fix.** The template has the highest number. With an older template and missing directories, `init --add` asks for it. The voters that raise their term for a catch-up also store its claim of the ID. They meet every quorum, and each Raft message carries the claims, so a superseded daemon is ignored (`voterclaims.go`). A new ID for each new disk would not cover a clone, and needs a leader.

**Cost.** A catch-up takes up to one more write. The stored state has two more optional fields, and keeps format 3. The protection is complete once all voters are upgraded.

**Tests.** `TestTwoMachinesDoNotVoteUnderOneID`, `TestAddReusesNoNumberWithoutTheNodesDirectories`.
