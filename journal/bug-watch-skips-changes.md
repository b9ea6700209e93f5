# `WatchMembership` skipped changes without saying so

**Found by** a model-made review.

**Symptom.** A node that fell over 256 removals behind reported only their net result.

**Cause.** The replicated state has a bounded history, and nothing marked its start.

**Fix.** The older changes exist nowhere, so the daemon reports the gap with an event of the type `incomplete`. The Go client closes the channel in
its place.

**Cost.** A client of an earlier release passes that event on.

**Tests.** `TestEventsReportForgottenDepartures`, `TestWatchEndsAtAGap`.
