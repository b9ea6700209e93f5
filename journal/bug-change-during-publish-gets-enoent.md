# Changes failed with `ENOENT` or `ESTALE` below an enforced tree lock

**Found by** model-made tests.

**Symptom.** While a publish had moved the old entries away, `mkdir` or `open(O_CREAT)` below a missing directory, and `truncate`, `unlink`, `rename` and `link` of a missing file failed at once, as did an `open` with `O_NOFOLLOW`. `bind` failed with `ESTALE`.

**Cause.** The mount left each change to wait in its own request, which Linux never sends after a failed lookup. Linux does not repeat `bind` after `ESTALE`.

**Fix.** The lookup of such a call waits: in a retry link if the call follows links, and otherwise in a restarted walk. Linux repeats no `mkdir`, `mknod`, `symlink` or `link` after `ESTALE` for the lookup of the new name itself,
and that name is rightly missing. So after a conflict the mount reads the caller's path to tell it from the others. `bind` gets `EBUSY`.

**Cost.** The first creation in a directory looks its name up twice in the source.

**Tests.** `TestEnforcementBesideNameChanges`: `MissingNames`, `Bind`.
