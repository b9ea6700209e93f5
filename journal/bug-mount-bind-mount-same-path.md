# A container's bind mount on the host's path did not survive SIGTERM

**Found by** a model-made review of earlier reports.

**Symptom.** After SIGTERM and a new start of the mount, a container with `-v /shows:/shows` got `ENOTCONN`.

**Cause.** The search for bind mounts skipped each mount on the mountpoint's path, in every namespace.

**Fix.** It skips only the mounts to which the unmount propagates, and those of processes with its own root directory. Without the second rule, any
`unshare --mount` on the machine delayed the unmount by 10 s.

**Tests.** `TestTerminationKeepsMountOfOtherNamespace`.
