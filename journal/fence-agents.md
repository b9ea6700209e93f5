# Agreeing with the real fence agents

**Problem.** Fencing had run only with `fence_dummy` and scripts. With real agents, locks were released although two power
supplies were never off together, `fence_scsi` answered "Already OFF" while the holder kept writing, a slow BMC was never
switched, and unusable devices passed `serve --check`. The source of fence-agents 4.12.1 explains each, and shows more:

- With any argument, the library ignores standard input, and the default action is a reboot.
- An unknown key is only a warning. A flag set to `0` counts as set in most agents.
- `validate-all` exits before `fence_ipmilan` looks for ipmitool. For `fence_scsi` it exits with 0 even after printing an error.
- `nodename`, which we always sent, overrides `plug` in `fence_scsi` and names the hypervisor in `fence_pve`.
- The SCSI agents compare keys as text, and never test the reservation of a key that is absent.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How to learn that a program is a ClusterLabs agent | Ask for its metadata; its name; its file | Its file. A script that ignores the action would fence the node at each start, and the real agent with arguments would reboot it. Several of our own tests have such scripts |
| `arguments` | Translate them through the metadata; refuse them | Refuse. Translation is a second parser that must match getopt's, and keeps passwords on a command line |
| Default timeout | A larger constant; the agent's own bound | The bound: 482 s for `fence_ipmilan`. The agents' `power_timeout` defaults range from 20 to 300, so no constant fits. The price is a longer wait for a hung agent, and for a join after a coordinator change with an unheard voter |
| Reboot | The agent's; `off` and then `on` | Two runs. A failure after the node was off is then no reason to retry, and `method=cycle`, the default of four agents, never applies |
| When to unfence | Before the join; after it; both | Both. A coordinator needs its own key to remove another, and the predecessor's fence can follow the first unfencing |
| Unfencing after a fence | Only after a reboot, as the manual says; once the old clients are gone | The second, with `sync` first. It is the restart proof that already replaces a fence, and a daemon's crash then costs no reboot |
| Who checks devices | Each node its own; the coordinator all | The coordinator. It has the path that a fence uses, and a BMC that shares its host's port is often unreachable from that host |
| The same parameters for every node at `init` | Refuse; warn | Refuse a shared SCSI key, and warn for a power switch, whose outlet numbers an operator may fill in afterwards |

## What went wrong

- Running `init` with each installed agent showed one false refusal: `fence_zvmip` has `missing_as_off` as its own default.
  Only a configured value is refused now.
- Parameters that end in `_path` are not all programs (`api_path`, `store_path`), and some name programs on another
  machine, so the programs are a table and not a rule.

## Runs

`test/guest`, under emulation on a machine with a load average of 150 to 580 on 32 cores, one run each. The times show
only that nothing is cut off.

| Script | From the failure to the next grant |
|---|---|
| `ipmi.sh`: `lanplus=1`, reboot, `power_wait=10` | 128 s, with one power cycle |
| `scsi.sh` | 15 s |
| `scsi.sh fence_mpath` | 16 s |

## The devices that are refused

`loftlock init`, `loftlock serve --check` and each start read a ClusterLabs agent's metadata and run its `validate-all`.
They also refuse these faults, most of which `validate-all` accepts:

| Fault | Why |
|---|---|
| `arguments` | The agent would ignore its standard input and reboot |
| A missing or empty required parameter, an unknown name such as `IP`, two names of one parameter, a flag that is neither true nor false | The agent would only warn, and fail at the fence |
| `missing_as_off`, `earlyexit`, `help` or `version` | The agent could report success while the node runs |
| `fence_heuristics_ping`, `fence_compute`, `fence_evacuate` or `fence_ack_manual` without another agent in its `group` | They do not stop a node |
| No device besides `fence_kdump` | It succeeds only after a kernel crash |
| An agent without the action `off`; `action = "reboot"` for a storage agent | The fence could not be verified |
| A `timeout` that ends before `delay` and `power_wait` have passed | The agent could never finish |
| A missing agent, program (such as `ipmitool` or `ssh`) or key file; a `password_script` that prints nothing | `init` only warns, since it need not run on a node |
| The power switches of a group report the running node as off | The parameters name another machine. `init` contacts no device. A device that does not answer within 5 s is a warning, since many BMCs cannot be reached from their own machine |

A flag set to `"0"` is left out if that is its default, because most agents take any value of a flag for true.

## Agents that confirm while the node runs

No attribute of the metadata says whether an agent switches power. I searched the source and metadata of fence-agents at 35f4e8a0, and
ran none of these agents. The tests use scripts with similar metadata.

| Agent | Finding | Action |
|---|---|---|
| `fence_aws_vpc_net`; `fence_azure_arm` with `network_fencing` | "Off" means disconnected, and `on` reconnects | `reboot` is refused, by parameter and description, so a wrapper does not hide it |
| `fence_aws` | Reports `stopping` as off, which includes an orderly shutdown if `skip_os_shutdown` is false | That value is refused |
| `fence_crosslink` | Takes lost pings for a power loss | It counts as stopping nothing |
| `fence_vmware_rest`, `fence_vmware_vcloud`, `fence_ovm`, `fence_nutanix_ahv`, `fence_skalar` | Report a suspended or paused machine as off | No `on` after "Already OFF". The other agents for hypervisors are included as a precaution |

A list of permitted power switches was rejected: it would refuse every new one. So was the term "I/O Fencing agent", which version 4.12.1 uses
for IPMI too.
