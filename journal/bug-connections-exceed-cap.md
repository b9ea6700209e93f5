# The connections of 256 workers filled the servers' caps

**Found by** a model-made test at the limits: seven servers just above the documented least cap, and 256 workers.

**Symptom.** Every request was refused with no lock held, and the coordinator reported 114% of its cap.

**Cause.** Up to 256 members, connections are part of an idle daemon. With one more, all were charged, at 28 KiB each and two for each member on the coordinator. They open on demand and nothing
can refuse them, but neither the least cap nor the reserve counted them. So workers that connected to full servers also took the reserve.

**Fix.** The first 14 MiB are never charged, which removes the step at 257 members. For each further member a server is charged 56 KiB from its join on, whether it has connected or not, since any server can become the coordinator.
The least cap holds 2.5 times that, so that it fits below the admission watermark. A join that would pass it waits, and names the node.

**Cost.** With 2,000 members, each server is charged 95 MiB, or 6.7% of the default cap, and needs a cap of 286 MiB instead of 94.

A second model-made test upgraded servers whose caps were valid only in the earlier release. Each check passed, and the cluster then refused every new name. `serve --check` now counts the charge that the restart would add.

**Test.** `TestConnectionsFitBelowTheAdmissionWatermark` and `TestChargeIncludesConnectionsThatMayOpen`.
