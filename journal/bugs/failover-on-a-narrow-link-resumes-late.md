# A failover on a narrow link can resume late (open)

**Found by** the developer who was fixing a related bug.

**How it shows.** The only link carries 1.1 times the channel. If the source stalls in a group's last 100 ms, playback resumes after 3.1 s. If it slows to half speed, after 3.1 s or more, and up to three groups are skipped.
About 1.5 in 100 seeds of `go run ./bench/sim -narrow` break P2 or P4. Most of those that were read are of these kinds:

- The source sends a whole group at once, or one or two frames a second. The last of it then needs most of a period on the link, and a relay that has just started holds 500 ms of the budget back. Backlogs also show late in so few frames.
- A joiner, or a link that has come back, is sent an old group first, which turns out to be too late.
- Two edges behind the link take different sources. Unless [one is joining](joiner-makes-another-edge-skip-on-a-narrow-link.md), they agree on one only once groups are shed.
- The active path is too slow as well, and the search for another keeps starting copies on the narrow one.

**Cause.** The standby's copy needs 1.82 s of such a link, and can be asked for only once the fault shows: after 0.2 s for a stall, and 1.1 s for a source that slows.
A copy that turns out to be too late is given up, but what the sockets hold of it still has to cross.

**Test.** `TestALinkWithATenthToSpareResumesInTime` in the simulator, expected to fail.

**Tried.** Giving up a hopeless first group after 300 ms instead of 1 s, and restarting a standby that is still sending a settled group, which are both kept. Asking sooner would change the source for
delays that players can wait out, on every link, since nothing shows that a link is narrow until it is full.
