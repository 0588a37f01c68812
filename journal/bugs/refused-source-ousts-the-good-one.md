# A refused source takes the good one off the air

**Found by** an independent test of the core, with real processes.

**How it showed.** A second `main` had mono sound where the line-up lists stereo. The first exited as `replaced`, the second as `unauthorized`, and the channel went dark.

**Cause.** An ingress advertised a source, and closed any other of its name, before it had read its catalog. A source with no clock did the same harm on a secured mesh.

**Fix.** A source that may be refused is [on trial](../trial-of-a-source.md) until it has been checked.

**Tests.** `TestOnlyASourceThatPassesItsChecksReplacesAnother` in `internal/core`; `TestSeedsDeliverTheSameWithRefusedSourcesAdded` in `internal/check/sim`.

**Cost.** Where formats are listed, a source's route appears only once its catalog has come.
