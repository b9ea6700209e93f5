# Where the time goes on a farm of 2,000 nodes

**Question for separate machines.** One 32-core machine carries 1,000 daemons, but saturates at each change of membership, and cannot
start 2,000. With CPU to spare and the workers 30 ms away: do 2,000 nodes join, lose 40% of the workers and lose a rack within the targets,
and what bounds the load? The smallest cluster that answers this has about 90 machines with 4 vCPUs.
