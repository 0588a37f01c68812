# A viewer of several tracks skips a group when it moves on a modest line

**Open.** The largest cause is fixed. Skips remain now and then on a line of five times the bitrate, and in every drill on one of three times.

**Found by** a tester who read the fix for [a move taken for a jam](a-viewer-of-several-tracks-takes-a-move-for-a-jam.md).

**How it shows.** Eight viewers take four tracks of 400 kbit/s over 60 ms, and their relay pauses. The first group that the next relay brings is the one after, which breaches P2.
The table has the groups skipped in each drill, of about 730, on a busy machine.

| `scenarios/lines/` | Released | Before the fix | Now |
|---|---|---|---|
| `several-tracks.yaml`: 8 Mbit/s, whole groups | 13, 15, 20 | 35, 37, 39, 44, 45 | 0, 0, 0, 4, 4, 5, 10 |
| The same with a second source | | 25 | 0 |
| The same with a budget of 4.5 s or 6 s | | 0, 0 | |
| `narrow-move.yaml`: 5 Mbit/s, the default delivery | 51 | 71 | 47 |

**Cause.**

1. Fixed. A library gives a relay whose notices come late up to 450 ms more before it calls it silent. With several tracks, notices wait behind the other tracks' groups, and that counted as lateness.
   So these viewers asked the next relay when the group was 2.8 s old, and now do so at about 2.45 s.
2. A group that a relay begins to send at an age over 2.5 s is held to [the doubt about its age](groups-over-budget-after-the-earlier-source-has-gone.md), so it must be through by 3.42 s and not 3.92 s.
   On 5 Mbit/s the relays began at 2.7 to 2.95 s, and the four groups need 0.65 s. This keeps P3 if an earlier source is unseen, so it stays. It is the likely reason for the rise since the release.
3. While the new relay's groups fill the line, tracks that have had nothing yet ask further relays, whose copies share it. The remaining skips at 8 Mbit/s that were read came with such requests. At 5 Mbit/s they delay the next group too, for a wait of up to 8 s.

**Fix.** A notice that follows another track's is late only by the time since the last bytes, in both libraries.

**Test.** `TestNoticesThatWaitBehindOtherTracksDoNotDelayAMove` in `internal/clients/move`, whose trace the browser library answers too. What is open is marked as a known bug, out of the default run:

    go test ./test/e2e -v -run TestDrillAViewerOnAModestLineMovesInTime -lines

**Cost.** A viewer of several tracks has only the patience that the first notice of each burst teaches it, as a viewer of one track has. In one drill of `faults/crowd.yaml` with two tracks, 3,000 viewers dialled no more than before. A relay at its capacity was not drilled.

**Tried.** Leaving out the wait behind any bytes gave no skip in four drills, but a late relay's bytes can overtake their own notice, so viewers left relays that were merely late (`TestARelayThatGrowsLateIsNotLeft`).
Leaving out only the bytes of tracks whose notice had come still skipped 26 to 34. The virtual lines of `client`'s tests do not show the bug.
