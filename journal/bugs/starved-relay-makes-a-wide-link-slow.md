# A starved relay makes a wide link slow

**Found by** a tester who read the fix for [a backlog on a narrow link](backlog-on-a-narrow-link-costs-a-fresh-group.md), which caused it, and ran random links in virtual time with and without its limit.

**How it showed.** An edge ran for 20 ms in every 200. Its upstream limited each lane of their 100 Mbit/s link to 50 to 110 KB, for as long as frames kept arriving early in the pauses.
No viewer of that drill was late for it. In virtual time, a failover of eight feeds on a link of three copies took 2.7 s in place of 0.6 s.

**Cause.** A probe that waits for its reader looks like one that waits for the line. The limit then follows what the lane has delivered, and a peer can take only that much each time it runs. So the limit stayed near the live rate, with little left for a backlog.

**Fix.** A heartbeat bears its sender's clock, so a gap of 190 ms between two shows a pause of the peer, whatever the path did. The measures are then forgotten (`link/gauge.go`).

**Test.** `TestAStarvedPeerDoesNotMakeAWideLinkSlow` in `internal/session/link`. In the same drill, no lane is limited now.

**Cost.** A narrow link has no limit while its receiver is starved, nor for the first second of measures after a pause. A backlog that comes then can't be taken back.

**Considered, and not built.** Taking probes that arrive together as a sign of room. A lost packet bunches them too, so a narrow link that loses packets would seldom have a limit.
