# A run of groups that are cut short passes for whole, if `frames` is declared

**Found by** an independent recorded check.

**How it showed.** A lone stock source with media timestamps declares `period=2s&frames=50`. It finishes six groups in a row after half their frames, and begins each next one on time.
The first two are skipped. The other four are delivered as whole, with a second of pictures missing from each (P1). With only `period=2s`, all six are skipped.

**Cause.** The third short group contradicts the count of frames. `claims.believed` (`core/clock`) then disowns the period too, though every group has kept it. And `mayBeCut` makes no check by timestamps when a count is declared, whether or not that is believed.

**Fix.** A period that media timestamps bear out stays believed, and groups are checked by it once the count is in doubt.

**Test.** `TestARunOfGroupsThatAreCutShortIsSkipped`, in `internal/core`.

**Cost.** None that is known.
