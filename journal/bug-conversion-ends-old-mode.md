# CW was granted beside a valid PR

**Found.** The simulator's seed 406 first showed it, and a model-made test showed that it remained for `NewClient` and for every
client of an embedded node: in 3 to 29% of the rounds, another node got CW while the converting lock still reported a valid PR.

**Cause.** The daemon holds PW until the client's downgrade only if the conversion has `FlagAcknowledge`. Both clients set that
flag only with a session token.

**Fix.** Every conversion has the flag.

**Cost.** A daemon of a0055ae ignores the flag, so it ends the connection of a new client that undoes a late grant between PR and
CW.

**Test.** `TestConversionFromPRToCWReturnsOnceOldModeHasEnded` failed without the fix.
