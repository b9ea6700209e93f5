# A directory's move on NFS was followed as the wrong user

**Found by** a model-made test with three users and `root_squash`.

**Symptom.** After another node had moved a program's working directory, `getcwd` failed, and a write to `../notes` replaced the file in the old parent.

**Cause.** The mount looked the new path up as the first user who had visited the directory. The server refused that user, and the rename returned all the same.

**Fix.** Root's mount walks the path as root, and asks the server for each component as that visitor, then as the owner of the parent, then as the user who has moved the directory.
The renaming node publishes that user's IDs beside the location.

**Cost.** A directory's rename on NFS writes one more value block.

**What remains.** A user's mount has only its own credentials, so it cannot follow a move to where that user has no access.

**Tests.** `TestSharedWithNFS/MoveToPrivateDirectory`, which shows the bug only on NFS, and `TestCredentialEncoding`.
