# Why a missing machine does not count as fenced

A preempted machine is deleted, its ClusterLabs agent fails, and its locks wait for `fence ack`. Can the coordinator conclude the deletion from what such an agent prints?

The agent offers `status`, `off` and `list`. `fence_vmware_rest` finds a machine by name, and ends with the same error for an empty result and for a failed request.

| Rule | A running machine that passes it |
|---|---|
| The agent does not find the plug (`missing_as_off`) | A wrong plug, region or account |
| And the same configuration has reported it as on before, and `list` shows other machines (9dea34dc) | It was renamed |
| And no new name has appeared in `list` since then | It was renamed to the name of a machine that is gone, or moved to a folder that the account cannot read, or to another vCenter or resource group |
| And the plug is an ID that a rename keeps | The same moves |
| And it was seen only seconds before its silence, and answers no ARP | A migration to another vCenter stuns it for longer than `failure_timeout` |

The last case has exactly the observations of a deletion: on, then silent and absent at the same moment. Its two conditions have one cause, so it is no rare coincidence. The machine then resumes with
the writes that its holders had begun, which is what `agent` fencing exists to prevent. A rule gives the same answer for equal observations, so none can be both safe and useful: **absence is no proof.**

Proof is a record of the deletion: a final state under an ID, or an event in the provider's log. Of the agents whose source I read (`aws`, `gce`, `azure_arm`, `openstack`, `ibm_vpc`, `aliyun`, `vmware_rest`), none passes one on
as a status. `fence_aws` reads the final state, and reports it as `unknown`, like `pending` and `stopping`. Parsing each agent's log lines would depend on its version, and could not be tested here against a provider.

So the proof comes from a custom agent, alone or as the next device. That needs no new mechanism; `TestSecondDeviceConfirmsDeletion` shows it. A ClusterLabs agent alone stays a known issue.
