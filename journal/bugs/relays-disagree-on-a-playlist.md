# Relays disagree on one playlist

**Found by** an independent test of the clients.

**How it showed.** A player that changed relay met gaps, a 404 or a false end.

| Case | Cause | Fix |
|---|---|---|
| An edge that was paused for 9 s listed gaps for groups that its neighbour listed. | `keepPace` counted the relay's own pause, and the waiting request was read before the links. | No gap is listed for a budget after a pause, and no stand-in for 1 s. A group that still comes too late to be listed is served. |
| Silence that one relay listed was 404 at a relay that had no players. | Nothing was filled in before a track's first group. | A track that has just started reaches back as far as another goes. It doesn't where it already had viewers, since its tap then lacks sound that exists. |
| After a return with another period, a relay that had missed it ended the playlist, or numbered it differently. | The old playlist counted on from the change. | [Any relay cuts the groups to the period in the URL](../hls-periods.md). |

The new sweep then found three more. A starting relay listed gaps in the sound if that came before the picture. One that nobody had asked during a long silence left most of it out of an older player's playlist.
And after two changes, a segment of the period between them was 404 for a player that had joined elsewhere.

**Test.** `internal/session/hls/agreement_test.go`, and `TestRelaysAgreeWhateverTheirPasts`, which draws pauses, restarts, silences, joins and changes of period.

**One URL for two periods.** One seed of 600 failed, which is `TestTwoPeriodsNeverShareASegmentsURL`. While timestamps are small, two periods can use one number within a playlist's time, and a URL then had two meanings.
The period in a segment's path would stop hls.js between an older relay and a newer one. But it ignores the query when it compares them, so in the first two hours of timestamps the period is there.
The nginx file now keys media by `from` too, as the manual's rules ask. A copy of the older file does not, and keeps the bug.
