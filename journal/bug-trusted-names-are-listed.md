# The mount listed `trusted.*` attributes to every user

**Found by** a model-made test, in which `rsync -X` failed because it could not read a listed name.

**Cause.** Linux leaves that filter to the file system, and the mount lists as root.

**Fix.** It removes those names unless the caller has `CAP_SYS_ADMIN`.

**Test.** `TestTrustedAttributeNamesAreHidden`.
