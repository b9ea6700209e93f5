# A syntax error printed an unquoted password

**Found by** a model-made stress test.

**Symptom.** `password = SECRET` put that word in the log.

**Cause.** The TOML parser quotes the text that it does not understand.

**Fix.** Within a fence device, the error has only the position and the key.

**Tests.** `TestSyntaxErrorQuotesNoPassword`.
