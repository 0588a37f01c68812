# The simulator's slow link holds up a catalog's end (fixed)

**Found by** seeds 2802039680 (`-crowded`), 2805010563, 2805025786, 2805048984 and 2805076151 (`-crowded -lineup`), 2803022216 (`-sources mixed`) and 2806079201 (the same with `-lineup`). ae1f77f5 passes the three that were shrunk.

**How it shows.** A viewer joins behind a link that carries 5% of the channel. The catalog's frame comes, but its end is over 10 s later. So there is neither a group nor a signal, which breaks P4.

**Cause.** It is in the model of the link. When a spare feed's reports have waited for 4 s, `throttle.push` put them straight into the socket, ahead of every primary feed.
A real link's `clearOldSpares` moves them to the primary queue, where they take turns, and where an end follows its frame in the same turn. That is from reading the code: no real link was run at this rate.

| The model's old reports | Fail, of 180 scenarios near the three |
|---|---|
| Go straight into the socket | 136 |
| Are left waiting | 0 |
| Take turns as primary, as on a real link | 0, and the seven seeds pass |

**Fix.** The last of these. The model also keeps a feed's order when it turns primary, and sifts its old reports, as a real link does. The figure is from before those two were added.
The relay is unchanged. The `-narrow` and `-floor` sweeps have not been run again.

**Also tried:** not counting an open group as served once its report says that it is whole (`stateServed`). That passes the seeds, but withdraws a catalog that the viewer has, and says `unavailable` every 6 s.

**Test.** `TestAJoinerBehindAChokedLinkGetsTheCatalog` in `internal/check/sim`.
