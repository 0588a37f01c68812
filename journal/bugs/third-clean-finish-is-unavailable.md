# The third clean finish in 40 s gives `unavailable` for ever

**Found by** an independent test of the core, with real processes.

**How it showed.** A source ran and finished three times. Viewers got `ended` twice, and then only `unavailable`. Two crashes and a finish did the same.

**Cause.** A finish counted as a flap, so the third was held back for 15 s, and the source passed for lost meanwhile. The edge then forgot that it had seen a finish.

**Fix.** A finish is no flap, and is advertised at once even for a source that is damped. The edge computes the end from each source's [last word](../last-words.md).

**Tests.** `TestAFinishEndsTheChannelHoweverManyRunsCameJustBefore` in `internal/core`, and the end of every simulated run.

**Cost.** A source that exits cleanly in a loop sends two route updates for each run, and is not ranked last.
