# A standby that starts a moment sooner names the sound

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** With no line-up, a standby with German and English starts 0.05 to 0.3 s before a main source with English and German. `audio` is German at every relay. [Languages](../../docs/live-edge.md#languages) says that within a second the lower cost counts as the first.

**Cause.** `facts.restate` (internal/core/naming) puts any stated names before a source's that has stated none. So the cost decides only if both ingresses state theirs before either hears of the other.

**Test.** `TestTheCheaperSourceNamesTheSoundIfItStartsAMomentLater`, in `internal/core`, is expected to fail.
