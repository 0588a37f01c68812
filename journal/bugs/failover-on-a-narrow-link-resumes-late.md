# A failover on a narrow link can resume late (open)

**Found by** the developer who was fixing a related bug.

**How it shows.** The only link carries 1.1 times the channel. If the source stalls in a group's last 100 ms, playback resumes after 3.1 s. If it slows to half speed, after 3.1 s or more, and up to three groups are skipped.
About 2 in 100 seeds of `go run ./bench/sim -narrow` break P2 or P4. Most of those that were read are of these kinds:

- The source sends a whole group at once, or one or two frames a second. The last of it then needs most of a period on the link, and a relay that has just started holds 500 ms of the budget back. Backlogs also show late in so few frames.
- A joiner, or a link that has come back, is sent an old group first, which turns out to be too late.
- Two edges behind the link take different sources. Unless [one is joining](joiner-makes-another-edge-skip-on-a-narrow-link.md), they agree on one only once groups are shed.
- The active path is too slow as well, and the search for another keeps starting copies on the narrow one.

**Cause.** The standby's copy needs 1.82 s of such a link, and can be asked for only once the fault shows: after 0.2 s for a stall, and 1.1 s for a source that slows.
A copy that turns out to be too late is given up, but what the sockets hold of it still has to cross.

**What no relay can mend.** Take groups of 2 s and a link of *r* copies.

| Case | Arithmetic |
|---|---|
| The source sends whole groups at once | A group is here 2/*r* s after its end. P2's clock can start almost 2 s before that end, so any *r* under 2 misses 3 s. |
| The same, while 500 ms is held back for a source that is not seen | Its age is 2 + 2/*r* s, which is over 3.5 s if *r* is under 1.33. |
| The source stalls just before a group's end | The group is lost after 0.2 s, and the standby's copy needs 2/*r* s. If the standby is ahead, that group ended before the fault, and P2 waits for the next: 0.2 + 4/*r* s, which misses 3 s if *r* is under 1.43. Only a skip is quicker. |

The joiner's old first groups, and the copies that are started before a backlog shows, are not of this kind.

**Test.** `TestALinkWithATenthToSpareResumesInTime` in the simulator, expected to fail.

**Tried.** Giving up a hopeless first group after 300 ms instead of 1 s, and restarting a standby that is still sending a settled group, which are both kept. Asking sooner would change the source for
delays that players can wait out, on every link, since nothing shows that a link is narrow until it is full.

Three more changes each broke as many seeds of 3,000 as they mended, or more: having a link shed by the budget less the edge's margin for doubt, starting a joiner with a backlog again at the newest whole group,
and leaving other tracks' bytes out of a first group's rate.
