# Where the time goes at studio load

**Question for separate machines.** On one 32-core machine, 96 daemons and their clients wait for each other's cores, so a phase's
tail says nothing about the protocol. With a machine for each node: are the machines busy or waiting in each phase of the full-size
`heavy-master` run, and which ones are last? The smallest cluster that answers this has 96 machines with 2 vCPUs.
