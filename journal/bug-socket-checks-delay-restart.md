# The checks of clients' sockets delayed a restart beside containers

**Found by** a model-made review of [those checks](bug-restart-ignores-descendants.md).

**Symptom.** With 4,000 connections in 41 network namespaces, a replay took 38 s. If a container with 1,000 connections had exited, the start took
over 6 s, and the node was fenced.

**Cause.** One cached dump was replaced at each change of the namespace. Each record of another namespace caused a search of `/proc`.

**Fix.** A namespace is dumped only after 32 queries, and the dumps are merged. One search of `/proc` serves all records.

**Tests.** `TestClosedConnectionsCauseFewDumps`, `TestSocketsOfAnEndedNamespaceShareOneSearch`.
