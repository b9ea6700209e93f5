# Bounding the checker's memory

The merge of a full-size run ran out of memory on a 16 GiB machine. The checker already worked in passes, but chose their number from
the size of the files, one pass for 2.8 GB, so a full-size history had one. File size also predicts state badly: a page of 16 resources
takes 1 KB whether the history names one of them or all.

| Option | Result |
|---|---|
| A smaller pass, still by file size | Small for dense numbers, and up to eight times as large for sparse ones. Not built |
| Split the files by resource on disk first | One decode, but a second copy of the history and a directory to write it to. Not built |
| **Measure the state, and leave shards to a later pass when it is too large** | Bounded for any history. The work on the dropped shards is lost, mostly in the first pass |

On a generated history of the full studio (96 sessions, 60 million resources, 300 s, 153 million grants, 2.3 GB),
`GOMAXPROCS=4 loftlock bench --merge` peaked at 12.4 and 12.8 GB in two runs before, and at 2.05 GB after. Those took 186, 272 and
307 s, on a machine too heavily shared to tell what the repeated decoding costs.
