# A flood of newcomers harms the viewers of a weak relay

**Found by** run U on real machines, and [the world](../storms.md#a-flood-of-newcomers).

**Cause.** A relay fills to what its `egress` allows within seconds, and then has to refuse the rest, at eight packets each on TCP. A machine that carries fewer packets than that implies falls behind.

**Open.** `TestTwiceWhatFitsDoesNotDarkenASite` in `internal/check/world` marks the skips.
Its first three seeds have since harmed nobody. Nothing was changed for that, and it was not run again on real machines, so the mark stays.

**Tried and failed.** With that test's 4,250 newcomers coming in 6 s, not 16, the site collapses: 4,453 viewers skipped, and 1,183 played 16 s after the last had come, where 3,750 had before.
Halving the shares of the port for newcomers' handshakes and refusals left 3,630 who skipped. It was not kept. Each was run once.
The judge also counted 187 and 316 breaches of P3. The first of the 187 was a library's group that was 4.6 s old on the wire, and was not delivered. The rest were not read.
