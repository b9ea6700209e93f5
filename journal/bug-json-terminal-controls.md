# `--json` printed characters that control a terminal

**Found by** a model-made review.

**Symptom.** A name with U+009B or U+202E reached the terminal unescaped.

**Cause.** JSON requires escapes only below U+0020.

**Fix.** The commands escape every character that is not printable. The decoded text is the same.

**Tests.** `TestJSONEscapesTerminalControls`.
