# A restored only voter ran no post-fence command for a forgotten daemon

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** A daemon served alone and crashed. After a restore of an earlier disk, the node granted locks without `post_fence_command`.

**Cause.** Only the removal of a member ran the command, and the disk had no such member.

**Fix.** An only voter without a valid stamp and without a member of its own runs the command before it resumes, once the earlier clients are gone. The target is the last daemon in the client registry, or else in the log. A first start and `recover` run none. Neither does a [block-level snapshot](bug-undetectable-restores.md) of the stopped node, which looks like a plain start.

**Cost.** Moving the data directory of a stopped only voter runs the command once without need. As for any member, `fence ack` does not skip a failing command, since it confirms only the fence. `status` shows the error, and the command is the one in the voter's present configuration.

**Tests.** `TestRestoredOnlyVoterRunsPostFenceCommandOfForgottenDaemon`.
