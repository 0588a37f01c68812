# A standby has the viewer's language, and supplies another or none

**Found by** an independent test of the core, with real processes.

**How it showed.** A standby with untagged German and tagged English gave German to viewers of English. One with two English tracks gave nothing.

**Cause.** A match by name was tried before an exact label, and a label that occurred twice matched nothing.

**Fix.** `catalog.Sounds.Match` prefers an exact label, and pairs equal labels in order. The line-up uses it too.

**Test.** `TestAStandbySuppliesALanguageWhateverElseItHas` in `internal/core`.
