# The simulator's slow link holds up a catalog's end (open)

**Found by** seeds 2802039680 (`-crowded`), 2805010563, 2805025786 and 2805048984 (`-crowded -lineup`), and 2803022216 (`-sources mixed`). ae1f77f5 passes the three that were shrunk.

**How it shows.** A viewer joins behind a link that carries 5% of the channel. The catalog's frame comes, but its end is over 10 s later. So there is neither a group nor a signal, which breaks P4.

**Cause.** It is in the model of the link. When a spare feed's reports have waited for 4 s, `throttle.push` puts them straight into the socket, ahead of every primary feed.
A real link's `clearOldSpares` moves them to the primary queue, where they take turns, and where an end follows its frame in the same turn. That is from reading the code: no real link was run at this rate.

| The model's old reports | Fail, of 180 scenarios near the three |
|---|---|
| Go straight into the socket | 136 |
| Are left waiting | 0 |
| Take turns as primary, as on a real link | 0, and the five seeds pass |

The last is [a rough patch](../old-reports-take-turns.patch), not applied. It changes the network that every slow-link scenario runs on, so it needs a second reader, and the `-narrow` and `-floor` sweeps.

**Also tried:** not counting an open group as served once its report says that it is whole (`stateServed`). That passes the seeds, but withdraws a catalog that the viewer has, and says `unavailable` every 6 s.

**Test.** `TestAJoinerBehindAChokedLinkGetsTheCatalog` in `internal/check/sim` is marked as expected to fail.
