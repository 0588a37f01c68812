# An edge and an ingress echoed a flag back and forth

**Found by** sweeps of the simulator, seeds 8820002434, 8820001174 (`-lineup`), 8830001484 and 8830001983 (`-floor`). It came with the flag *measured*, and the fix for [a restarted survivor](restarted-survivor-is-served-over-the-budget.md) made it commoner. It was never released.

**How it showed.** While one source of a pair was away, an edge sent two requests in every round trip, and over 150 a second.

**Cause.** With no partner running, an edge says *measured* whenever the ingress does, and the ingress did whenever an edge did. If a yes and a no were both on their way, each was answered in turn.

**Fix.** An ingress that has cleared the flag takes no yes for 1 s (`measure` in `feed/lag.go`).

**Tests.** The simulator's `word-on-a-lead-is-not-echoed-for-ever` and `word-of-a-stalled-source-is-not-echoed-for-ever`. With `-near`, 25 and 200 of 200 seeds failed, and none does now.

**Cost.** After a withdrawal, later edges hold 0.5 s in doubt for a second or two longer.

**Tried.** Having an edge keep up only its own yes mended three of the seeds. In the fourth, one edge said the no and another echoed the yes.
