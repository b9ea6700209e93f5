# `run` cannot stop every descendant (open)

**Found by** a model-made review of `run`.

**Symptom.** Under `lease` fencing a descendant writes after its lease: if the watchdog and the supervisor are both stopped, if it has become another user, or if `hidepid` hides both it and its parent.
One that someone continues during a suspension runs for up to 50 ms. A fence agent ends all of these.

**Cause.** The lease is enforced by signals from processes of the same user.

**What was tried.** The watchdog (bug-run-supervisor-unwatched.md) covers any one of the processes, and the frontend with the supervisor. More processes would only raise the count. The kernel kills a whole tree only as a
PID namespace or a cgroup. Without root, the first needs a user namespace, which changes the command's credentials and process IDs, and the second needs a delegated cgroup and still a live process that writes `cgroup.kill`.
`no_new_privs` would end the third case, and break every command that calls `sudo` under a fence agent, where it is safe.

The daemon ends the descendants if all three processes are killed (bug-descendants-outlive-killed-run.md).
