# An exclusive `flock` was granted beside a delegated path lock

**Found by** a model-made reading of the mount.

**Symptom.** A delegate held a shared lock on a path, without the file's `flock` resource, and its daemon stalled. Before its demotion, another node got an exclusive `flock` of that file.

**Cause.** After 1 s, a dump only counts a silent delegate in `OmittedCount`. `checkNameHolders` took a dump as incomplete only if it named a demoted node.

**Fix.** Any omitted entry makes the mount try the lock of that name. A dump that is only too long was already right, since it starts with the strongest holder.

**Cost.** Such a try-lock gives `ENOLCK` after 2 s.

**Tests.** `TestFlockBesidePathLockOfSilentDelegate`. Without the fix it failed in 3 of 12 runs; the call can also wait for the silent node as the directory of another name.
