# Copies are compared by what their sources state

**Problem.** An edge matched two sources' copies by number alone, and judged a first group's length by when the partner's report of its end arrived.
Two receivers of a 29.97 feed can be a number apart, so viewers got two seconds twice. A receiver that was numbered ahead made the main source look late.

**Decision.** Each fact travels with the source's data.

| Change | What it gains by itself, in virtual time |
|---|---|
| On a change of publisher, a group that begins within the last one is passed over. The feed's time is in the first frame, so this works behind older relays, and in both libraries at a move. | No repeat in 36 failovers to a standby 1 or 3 numbers ahead. Alone, it still lost a group in 6 of them, where the standby's numbers made the main source's last group look stale. |
| Reports give the head's time on the feed's clock, and dates are corrected for the difference in numbers. | Those 6 lose nothing. A standby with lower numbers costs the one group whose number is spent. |
| Reports give the length of the latest group. | A short group that the partner has no more of is delivered with no second copy. A cut copy gives way to a whole one of half the frame rate, which had passed for no longer. |
| Reports say that a track may rest. Events' numbers are never misaligned. | Cues numbered by their time, half a minute apart, fail over with no signal and come within 150 ms. |

**A step back is no repeat.** The first design skipped any group whose feed time was up to 30 s behind. An advert splice that set the time back by 20 s, at a failover, would have darkened the channel for as long.
Where two publishers' shifts differ, the times must now also agree with when the groups began.

**Lengths did not replace all timing.** A length comes only at the partner's end. A partner that slows would then hold up a healthy source's first groups without bound, so the edge still waits only for the allowed skew, and then fetches the other copy.
Asking whether that copy had more frames as soon as it carried, and not after the skew, served 11 cut groups in the tests.

**Cost.** About 5 bytes in each report, and 12 more from `hitless publish`.

**Stepping.** A third of a splicer's step went on dating, most of it on how far each source trails. That is now worked out once a step: 5.3 to 6.3 s of CPU for the simulator's seeds, against 7.1 to 8.0, in three alternate runs.

**What could not go.** Twelve of dating's rules were switched off in turn. Nine broke a saved scenario or a test of the core. The other three (`meanPeriod`, `caughtUp` and the agreed counts) broke none of those, and were kept, as nothing showed that their causes had gone.

## The details at 85d7d45d

The manual gives only the outline of these.

**Which copies are delivered**

When the source changes, the edge passes over any group whose timestamps overlap the last one delivered, so no frame is shown twice. If a group looks truncated and the partner's copy is longer, it delivers the partner's.
