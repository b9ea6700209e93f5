# A load beside appends and `chmod` still gets SIGBUS (open)

**Found by** one of four full runs of the tests with the race detector.

**Symptom.** One of nine processes that append, map the file, load its last byte and change its mode got SIGBUS. Nothing truncates the file.

**Cause.** Not known.

**Fix.** None was tried.

**Tests.** `TestLoadBesideAppendsAndChmod` is the unchanged check, marked with `AllowFailure` for that signal only.
