# A congested receiver takes its feed for restarted, and doubles every cue

**Found by** an independent test of the clients. It was never released.

**How it showed.** One receiver's feed lost 0.4 s and was then 1.6 s late. Viewers of the healthy source got every cue twice, for good.

**Cause.** Its times had skipped and fallen behind the clock, as those of [an encoder that loses time](encoder-that-loses-time-is-dark.md) do, so it shifted them. Its partner's shift would have made it late, so it never took that back.

**Fix.** Beside a live partner with the same times, only a feed that returns with a keyframe counts as restarted. If the partner has not shifted 12 s later, a shift of under 4 s is undone.

**Test.** `TestAFeedThatLosesALittleAndIsThenLateRepeatsNoCue` and `TestAReceiverThatTookCongestionForARestartGoesBack` in `test/feeds`.

**Cost.** Of two encoders with the same timestamps, one that alone loses under 4 s over a restart ends up late.

**A loss that ends at a keyframe**, as any does on a channel with only sound, still doubled cues for those 12 s. A keyframe now shows a restart only if none was due then, or the feed has lost over 4 s. Otherwise the receiver [keeps its times](pair-is-dark-after-a-shared-loss-and-delay.md) (`TestCongestionThatEndsAtAKeyframeIsNotTakenForARestart`).
