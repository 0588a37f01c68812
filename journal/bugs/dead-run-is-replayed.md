# When a restarted source dies again, the run before it is replayed

**Found by** a tester with real encoders and players.

**How it showed.** An encoder that counts from 0 ran for 19 s, crashed, ran for 7 s and crashed. Viewers with a long budget, and HLS, then got groups 6 to 8 of the first run.

**Cause.** An earlier life's groups were refused only while the later life was live.

**Fix.** They stay refused if they are numbered above where the latest life got to.

**Test.** `TestTheRunBeforeASourcesLastIsNotReplayed` in `internal/core`.

**Cost.** None.
