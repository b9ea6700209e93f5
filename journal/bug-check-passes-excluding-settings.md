# `serve --check` passed settings with which clients could not replay

**Found by** a model-made test of the operator's procedures.

**Symptom.** The check passed a `socket.mode` that excluded running holders, and another `node`, `socket.path` or `data_directory` than that of the running daemon.

**Cause.** It compared none of them with the running daemon.

**Fix.** It refuses another `node`, one changed path beside a holder, and permissions that exclude a registered client which the present ones admit. It does not read access control lists.
A model-made review found two more cases. A copy of the data directory is recognized by its free lock file, and a daemon of which both paths have changed by its port.
A second review found the combination: another socket, and a copy from before the first client.

**Cost.** None.

**Tests.** `TestServeCheckRefusesAnEarlierCopyWithAnotherSocket`, `TestServeCheckRefusesACopiedDataDirectoryBesideAHolder`, `TestServeCheckRefusesTwoOtherPathsBesideAHolder`, `TestServeCheckRefusesOtherPathsBesideAHolder`, `TestServeCheckRefusesAnotherNodeNumber`, `TestServeCheckRefusesASocketThatExcludesAHolder`, `TestSocketPermissionsAreComparedWithAClientsCredentials`.
