# A hung fence device delayed the next one by minutes

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** A dead node with two devices kept its locks for the whole timeout of the first: 482 s for `fence_ipmilan`, and 2 minutes for a custom agent.

**Cause.** The devices ran strictly one after another. A shorter timeout is no fix, because it would keep a slow device from ever succeeding.

**Fix.** The next device or group starts after 12 s, beside those that still run, and the first success kills the others. Only then does a `reboot` turn the node on. `fence_kdump` is exempt, since the next device would end the dump. With no working device the wait [stays](bug-waits-for-safety.md).

**Cost.** A fallback can now act although a first device would have succeeded after more than 12 s.

**Tests.** `TestHungDeviceDoesNotDelayTheNext`, `TestSlowDeviceOutlastsTheFailureOfTheNext`, `TestNextDeviceWaitsForTheCrashAgent`.
