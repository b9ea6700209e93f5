// Package workload generates a studio's files, held locks and lock traffic. It
// does no I/O, and everything follows from a Spec, so that each load process
// computes its own part without talking to the others.
//
// # Scenarios
//
//   - studio: The held locks and the traffic below
//   - footprint: One holder per resource, on a node other than the master for half of them. No traffic, and the
//     policy is paused
//   - heavy-master: studio, with groups pinned to the last node until it masters 4.8 times the mean (at most 60% of
//     all resources). Nodes 1 and 2 hold them. It fails after a third of the measurement; with --failure none its
//     groups are unpinned instead
//   - stale-reports: 70% of the operations edit hot shots, which teams of two or three nodes exchange every 0.25,
//     0.5, 1, 2, 4 or 8 s. Load reports are delayed by up to 60 s
//   - migration-race: 70% of the operations take, try, convert and cancel random modes on three files per node, while
//     each node is told to force 1,000 migrations a second
//   - overload: studio, with a quarter of the default cap (all of it for opaque). Node 1 scans new files and releases
//     none. From 20% of the measurement all nodes do. At 35% nearly half of the nodes release their scans, so that
//     they fill with the others' groups, and from 60% they are killed in turn. At 80% the survivors release their
//     scans
//   - job-launch: studio at a tenth of the rate, with a job launch every 10 s; see below
//   - stalls: studio, while one random node at a time is paused, with its client, for 0.2 to 3 s. After a third of
//     the measurement, the last node is killed at the start of another's 3 s pause
//   - shared-tree: Every node opens random files, with four requests each
//   - short-scans: Every node locks the root directory and a random sequence's directory, and reads 1 to 6 consecutive
//     files. Here and in shared-tree these requests are 4 ms apart and the node starts no other meanwhile, so it stays
//     below the rate
//   - handoff: Each node rewrites 60 new files for 2 s, and another node then reads each about once
//   - own-files: Nine in ten requests of a node are for 600 files of its own, which start on another node. The rest
//     are for those of random nodes
//   - wide-job: Every node runs the same job, from the start of the traffic on; see below
//   - rack-loss, fleet-loss: studio. After a third of the measurement, the last rack of servers fails, or the last
//     workers do, all at once and with their clients
//   - worker-churn: studio. From a sixth of the measurement on, a random worker fails every 2 s. Once it is removed, a
//     new daemon with its name and an empty disk joins, and takes the same held locks
//
// # Held locks
//
// Each file has three resources, held in PR, PR and CR by two nodes on average. Nodes differ by up to four times in
// their share of files and traffic. A held lock is released when it blocks a waiter, and taken again about 50 ms
// later. Each sort of file is listed with its share and its holders.
//
//   - Assets, in sets of 1 to 40: 5% (By Zipf's law; the most popular are held by every node)
//   - Hot shots, one per node: Up to 600 files each (One, with NL on the write lock)
//   - Rendered sequences of 24 to 480 frames: The rest (One node holds all frames, and others hold parts)
//
// # Traffic
//
// Tasks arrive as a Poisson process on each node. The seed determines files, tasks and times. Each task is listed
// with its share of the operations, its locks and its mean hold time.
//
//   - Read an asset, chosen by Zipf's law: 29%. Locks: PR, PR, CR. Mean hold: 5 ms.
//   - Play back a sequence; half are the node's own: 27%. Locks: PR, PR, CR. Mean hold: 20 ms.
//   - Edit the node's hot shot, which passes to the next of eight or more nodes every 10 s: 20%. Locks: Meta PR;
//     write PR, then EX. Mean hold: 2 ms each.
//   - Write a new frame; eight nodes share four directories: 14%. Locks: EX, EX, CW; then write PR. Mean hold: 20 ms
//     each.
//   - Update such a directory: 4%. Locks: Meta EX. Mean hold: none.
//   - Overwrite a file that a few nodes hold: 3%. Locks: Write EX. Mean hold: 10 ms.
//   - Publish an asset that every node holds: 2%. Locks: Write EX. Mean hold: 5 ms.
//   - Test whether a file is unused: 1%. Locks: Try open EX. Mean hold: none.
//
// # Job launches
//
// In job-launch, every node starts a job within the same second, and then runs at three times the rate for 3 s. Half
// of these requests take PR on the meta lock of one of eight directories, and the first directory gets a third of all
// requests. Two fifths read one of 2,560 files in 64 sets, chosen by Zipf's law; half of the sets are new with each
// job. Both are held for 1 ms on average. The rest play back and write frames. About one request in 20,000 takes EX
// on a shared file or directory.
//
// # One job on every node
//
// In wide-job, 35% of the operations are lookups. Seven in ten take PR on the meta lock of one of the job's seven
// ancestors, two on that of a package, and one takes CR on that of the frame or log directory. The others are reads.
// Seven in ten are for one of 3,072 files in 64 packages, both chosen by Zipf's law, two for one of 16 unchanged files
// in the log directory, and one for the scene. All are held for 1 ms on average. The writes do not count toward the rate:
//
//   - Each of the two directories gets 50 new files a second, from all nodes. A creation takes EX, EX and CW on the
//     file for 20 ms, and independently CW on the directory's meta lock
//   - The last four nodes each list both directories once a second, with PR on the meta lock for 5 ms
//   - The first node republishes the scene every 5 s on average, with EX on its write lock for 5 ms
//
// The job's names are the same for every name shape, which applies to the held locks.
//
// # Path walks
//
// With --lock-ancestors, each task also takes PR on the meta lock of each of the 13 directories above a frame, from the
// root down, for 1 ms on average. These requests start together with the task and count toward the rate. A file outside
// the shots' tree locks only the directories that it shares with that tree, and a name that is no path locks none.
//
// # Names
//
// Use mixed for figures that should hold for a real studio. The other shapes isolate one convention or one extreme.
// The share of each in mixed is in parentheses.
//
//   - frames (default): A path of about 130 bytes, such as …/sh10412_lighting_beauty.1001.exr (20%)
//   - versions: …_beauty.1001_v003.exr (15%)
//   - color-spaces: …_beauty.1001.rec709.jpg (10%)
//   - temporary: …_beauty.1001.exr.part and …_beauty.1001.exr.x7Qa09 (5%)
//   - tiles: …_beauty_tile_2x3_4x4_1001.exr and …_diffuse.1001.16bit.tx (10%)
//   - uuids: A UUID and .mxf, in a directory for each sequence (10%)
//   - source-trees: …/site-packages/asset/bake/mesh_cache.py, with 3 to 48 files in a directory (15%)
//   - small-directories: The same, with 3 files in a directory (5%)
//   - hashes: 64 hexadecimal digits, of which the first two name one of 256 directories (5%)
//   - one-directory: 64 hexadecimal digits, all in one directory. --resources 9000000 puts three million files there
//     (5%: a million files at full size)
//   - shared-directories: UUIDs, in directories that each hold 64 sequences of different nodes
//   - inodes: studio/inode/10210944, consecutive within a sequence
//   - opaque: A path of 130 bytes that ends in a digest of letters
//   - flat: The same without a slash
//   - ocfs2, gfs2: A hexadecimal block number in 31 or 24 bytes, modeled on the lock names of those file systems
//   - binary: An inode number in 7 to 9 raw bytes
//
// footprint and heavy-master place each file by itself unless its name is that of frames or inodes, so allow them a
// longer --preload-time. footprint places no file of a directory that several sequences share, and neither does
// heavy-master with mixed. With a single shape of that kind, the heavy master can receive every file.
package workload
