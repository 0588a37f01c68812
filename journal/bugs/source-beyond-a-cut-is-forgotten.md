# Viewers get `ended` while a source that their relay knew is live beyond a long cut

**Found by** an independent test of the core, with real processes.

**How it showed.** The main source was cut off. The standby crashed, returned 65 s later and finished. Viewers got `ended`.

**Cause.** A relay forgot all of a channel after a minute with no source in reach.

**Fix.** A [last word](../last-words.md) that says "live" is kept for as long as its ingress is missing.

**Tests.** `TestASourceBeyondACutIsNeverForgotten` in `internal/core`.

**Cost.** A channel whose ingress is gone for good does not end until that relay leaves the mesh file, or the source returns under its name.
