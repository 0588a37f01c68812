# Withheld time moves viewers who are served in time

**Found by** an independent test of a relay's limits.

**How it showed.** A relay with cores to spare handed viewers over, and admitted fewer, when its host withheld half its time.

**Cause.** The withheld share counted as slowness, though the pacer makes such stalls up.

**Fix.** It counts only once a queue forms, packets drop or a burst is late. Dropping it altogether harmed a host that really slows: see [the valve](../valve.md#what-failed).

**Tests.** `TestWithheldTimeThatDelaysNothingMovesNobody`. On real processes, one relay of six was stopped half the time in slices of up to 100 ms, and nobody froze, skipped or moved.

**Cost.** A host that does slow down is noticed at its first queue, and not before.
