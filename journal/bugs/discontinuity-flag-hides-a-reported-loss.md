# A discontinuity flag hides a loss that RTP has reported

**Found by** an independent test against the standards.

**How it showed.** RTP lost the end of a picture, and the next picture had `discontinuity_indicator` set. The group was delivered with that picture cut short (P1).

**Cause.** A short loss was left to the counters, and a counter may jump at that flag.

**Fix.** The flag excuses a jump only at the start of a PES packet, and only if nothing has gone missing since the stream's last packet. `hitless mend` shares the rule.

**Test.** `TestADiscontinuityFlagHidesNoReportedLoss` in `internal/clients/transmux`.

**Cost.** None that is known.
