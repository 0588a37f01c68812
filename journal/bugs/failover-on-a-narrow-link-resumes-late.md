# A failover on a narrow link can resume late (open)

**Found by** the developer who was fixing a related bug.

**How it shows.** The only link carries 1.1 times the channel. If the source stalls in a group's last 100 ms, playback resumes after 3.1 s. If it slows to half speed, after 3.1 s or more, and up to three groups are skipped.
Of 12,000 fresh seeds of `go run ./bench/sim -narrow -first 1130000000`, 188 break P2 or P4. They were shrunk and sorted by a script, by the first row that fits. Few were traced.

| Seeds | Kind | |
|---|---|---|
| 66 | A source sends whole groups of 2 s at once | See the first two rows of the arithmetic below. It was not checked seed by seed. |
| 5 | The same, with shorter groups | Not reached |
| 61 | Frames or batches are over 200 ms apart | [Mended in part](sparse-frame-on-a-narrow-link-starts-a-second-copy.md), and [tried further](stall-of-few-frames-costs-a-group-on-a-narrow-link.md). With two frames of 256 bytes, each catalog takes the link for half a group. |
| 6 | A joiner, with no other fault | It is sent an old group first, which turns out to be too late. Tried, below. |
| 8 | A second link is slow too | Not reached. The search for another path keeps starting copies on the narrow one. |
| 26 | A fault, with groups of 2 s and under 1.43 copies | The third row below covers those in which the source stalls near a group's end. |
| 16 | Others | Not reached |

Of 6,000 other seeds, on which the latest fixes were tuned, 105 failed before them and 89 do. The simulator's sockets hold 500 ms of a feed, and real lanes now [write about 200 ms ahead](backlog-on-a-narrow-link-costs-a-fresh-group.md). With 120 ms, 79 failed in place of the 105.

**Cause.** The standby's copy needs 1.82 s of such a link, and can be asked for only once the fault shows: after 0.2 s for a stall, and 1.1 s for a source that slows.
A copy that turns out to be too late is given up, but what the sockets hold of it still has to cross.

**What no relay can mend.** Take groups of 2 s and a link of *r* copies.

| Case | Arithmetic |
|---|---|
| The source sends whole groups at once | A group is here 2/*r* s after its end. P2's clock can start almost 2 s before that end, so any *r* under 2 misses 3 s. |
| The same, while 500 ms is held back for a source that is not seen | Its age is 2 + 2/*r* s, which is over 3.5 s if *r* is under 1.33. |
| The source stalls just before a group's end | The group is lost after 0.2 s, and the standby's copy needs 2/*r* s. If the standby is ahead, that group ended before the fault, and P2 waits for the next: 0.2 + 4/*r* s, which misses 3 s if *r* is under 1.43. Only a skip is quicker. |

The joiner's old first groups, and the copies that are started before a backlog shows, are not of this kind.

**Test.** `TestALinkWithATenthToSpareResumesInTime` in the simulator now passes, as it did with either fault at twenty places in the group, and has no mark. What is left shows in `bench/sim -narrow -first 881000`, which fails 3 seeds of 500.

**Tried.** Giving up a hopeless first group after 300 ms instead of 1 s, and restarting a standby that is still sending a settled group, which are both kept. Asking sooner would change the source for
delays that players can wait out, on every link, since nothing shows that a link is narrow until it is full.

Three more changes each broke as many seeds of 3,000 as they mended, or more: having a link shed by the budget less the edge's margin for doubt, starting a joiner with a backlog again at the newest whole group,
and leaving other tracks' bytes out of a first group's rate.
Giving a joiner's first group a margin of 550 ms in place of 300 ms mended no seed of 6,000, and broke some whose source sends whole groups.

**Since [second copies are spare](../second-copies.md)** fewer seeds fail, and that entry has the counts. What is left is the arithmetic above, a joiner's old first groups, sparse frames, and overlaps of faults. The marked test still fails.

Joiners have since been mended. [narrow-links](../narrow-links.md) has the counts.

[narrow-kinds](../narrow-kinds.md) has later counts, and sorts what is left.
