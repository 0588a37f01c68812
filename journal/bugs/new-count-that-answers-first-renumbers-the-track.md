# A new count that answers first after an outage renumbers the track

**Found by** a sweep of fresh seeds: 950043939, with mixed sources.

**How it showed.** One source restarted its count, and the edge was cut off for 7 s. When its routes came back it signalled `renumbered`, though the other source still had the old count and answered 1 ms later.

**Cause.** The 6 s of waiting for the old count had passed during the outage, so the first report of a new one was enough.

**Fix.** While another source has yet to answer, a new count waits for 400 ms after it is first heard (`awaitsRival` in `splice/count.go`).

**Test.** The simulator's `new-count-answers-first-after-an-outage`. Of 200 scenarios near it, 157 failed, and none does.

**Cost.** Beside a source that is connected and silent, that `renumbered` comes up to 400 ms later. An answer that takes longer than that is still not waited for.
