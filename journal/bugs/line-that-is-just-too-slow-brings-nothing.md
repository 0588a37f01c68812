# A line that is just too slow, or too long for its budget, brings nothing (open)

**Found by** runs in virtual time, with one relay, four viewers and no fault.

**How it shows.** Skipping a group now and then should let most through.

| The viewers | Groups that came |
|---|---|
| Libraries, 3 Mbit/s on lines of 2.7 or 2.9 Mbit/s and 40 ms | None, on TCP or QUIC |
| On lines of 3.2 Mbit/s | 30 of 62 on one transport, and none on the other |
| Two tracks of 100 kbit/s on 4 Mbit/s, with a budget of 2.6 s and 400 ms | None of 116, for libraries or stock viewers |
| Stock viewers, 2.6 s and 300 ms | None |
| 2.6 s and 200 ms | 108 |
| 3 s and 400 ms | 82 |

dcde4000 gets 0, 0, 47 and 0 in the last four rows. The drill's judge owes nothing to a line that is slower than the bitrate, so it passes the first.

**Likely cause.** On a slow line [each group starts late behind the last](quic-viewer-goes-dark-beside-a-download.md). The long lines were not traced. No fix was tried.

**Tests.** `TestALineThatIsJustTooSlowBringsMostGroups` and `TestAShortBudgetOnALongLineBringsMostGroups`, in `internal/check/world`, are marked as expected to fail.
