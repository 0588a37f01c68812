# A flood of newcomers harms the viewers of a weak relay

**Found by** run U on real machines, and [the world](../storms.md#a-flood-of-newcomers).

**Cause.** A relay fills to what its `egress` allows within seconds, and then has to refuse the rest, at eight packets each on TCP. A machine that carries fewer packets than that implies falls behind.

**Open.** `TestTwiceWhatFitsDoesNotDarkenASite` in `internal/check/world` marks the skips.
Its first three seeds have since harmed nobody. Nothing was changed for that, and it was not run again on real machines, so the mark stays.
