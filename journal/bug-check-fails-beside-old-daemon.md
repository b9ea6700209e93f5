# The first step of the upgrade from a0055ae always failed

**Found by** a model-made test of operators' procedures.

**Symptom.** `serve --check` failed beside the running old daemon.

**Cause.** It required a handshake with that daemon, although the upgrade stops all nodes.

**Fix.** A daemon with a client protocol below version 3 can have no successor, so no restart depends on that handshake. The check then warns that all
nodes must stop, and passes.

**Tests.** `TestCheckPassesBesideADaemonWithoutSuccessors`.
