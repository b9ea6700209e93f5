# `fence node` reported a fence that had not happened

**Found by** a model-made test.

**Symptom.** Just after a worker's restart, `fence node` on another worker reported that its locks were released. No agent ran, and its job continued.

**Cause.** The asking node's view still had the previous daemon. The coordinator took a request for a departed daemon as done, and the client took any departure for the fence.

**Fix.** The coordinator names the successor, and the asking node repeats its request for that. A late copy of the request thus still fences nothing. If the daemon has drained, or
was fenced for another reason and has returned, the request fails. The client accepts only the event `fenced`.

**Cost.** One more round trip in that case.

**Test.** `TestRequestedFenceSucceedsOnlyWithAFence`.
