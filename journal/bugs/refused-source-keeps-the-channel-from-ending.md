# A refused standby keeps its channel from ending

**Found by** an independent test of the core, with real processes.

**How it showed.** A standby was refused, and later the main source finished. Viewers got `unavailable`.

**Cause.** The refused source had been advertised, so it left as a lost one.

**Fix.** A source [on trial](../trial-of-a-source.md) leaves no trace. One that is refused later, before any of its media was passed on, is not counted as lost unless it had taken the place of a lost one.

**Tests.** `TestARefusedSourceChangesNothingAboutTheEnd` in `internal/core`.

**Cost.** None of its own.
