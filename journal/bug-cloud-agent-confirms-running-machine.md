# A cloud's agent confirms a machine that runs or can resume

**Found by** a model-made reading of the agents, and shown by a model-made test: three daemons, and `fence_aws` with boto3 1.26 against a mock of EC2 on loopback.
The agents were copies of fence-agents 4.12.1 and 35f4e8a0 whose EC2 and metadata URLs named the mock. No provider was used, and the agents of Azure and Alibaba were not run.

| The instance | Agent | Before | After |
|---|---|---|---|
| Missing from the account | 35f4e8a0 | The lock is granted | It stays |
| `stopping` | 35f4e8a0 | The lock is granted | It is granted once the instance is `stopped` |
| `terminated` | 35f4e8a0 | The lock is granted | The same |
| `stopped`, as a hibernated one is, with `action = "reboot"` | Both | `StartInstances` | No start |
| `running`, with the coordinator outside EC2 | 35f4e8a0 | No `StopInstances` | It is stopped, and the lock granted |
| The same | 4.12.1 | No `StopInstances` | The same |

**Cause.** Loftlock took the agent's "off" for proof. Since its parameter `identity_method`, `fence_aws` also gives that answer for the first two rows. All versions give it for a hibernated
instance, and stop nothing unless they find their own instance running.

**Fix.** After such a version's `off`, the coordinator runs its `status` verbosely until the log has the state `STOPPED` or `TERMINATED`. Without that line the fence fails, so a change of the
log costs a `fence ack` and no data. `list-status` could not replace it: it reports `stopping` as off too. The three clouds' agents get no `on` after "Already OFF". Since a provider can also resume a
machine by itself, a node with such a device refuses to start if its kernel has a resume device. `skip_race_check` is set wherever the agent has it.

**Not covered.** Hibernation that is set up after the daemon's start, or without `/sys/power/resume`. Refusing each kernel that is able to hibernate would refuse most images.
Version 4.12.1 works from within EC2, so it is not refused; from elsewhere its fence fails, and the locks wait.

**Cost.** Each fence by `fence_aws` reads the metadata again, and the new versions run `status` at least once more.

**The recipes.** The packaged `worker.toml` read its machine ID from a file that stays in an image, and now reads one below `/run`. The wait for `/ready` needed curl 7.71, and is a shell loop.
The DaemonSet had the least CPU weight, and the kubelet's back-off and its restart of a drained daemon each led to a fence. It now has a CPU request and restarts the daemon itself. It has still not run on Kubernetes.

**Tests.** `TestAWSFenceNeedsAStoppedInstance`, `TestAWSAgentStopsInstancesFromOutsideEC2`, `TestCloudAgentIsRefusedForAMachineThatHibernates`,
`TestRebootResumesNoSuspendedVirtualMachine`, `TestPackagedWorkerHasNoMachineIDInItsImage`.
