# `serve --check` passed settings with which clients could not replay

**Found by** a model-made test of the operator's procedures.

**Symptom.** The check passed a `socket.mode` that excluded running holders, and another `node` than that of the running daemon.

**Cause.** It compared neither with the running daemon.

**Fix.** It refuses another `node`, and permissions that exclude a registered client which the present ones admit. It does not read access control lists.

**Cost.** None.

**Tests.** `TestServeCheckRefusesAnotherNodeNumber`, `TestServeCheckRefusesASocketThatExcludesAHolder`, `TestSocketPermissionsAreComparedWithAClientsCredentials`.
