# The programme went out while the slate was taken

**Found by** an independent test of the core and the slate.

**How it showed.** Viewers got a live group between the slate's at 22 of 24 scene cuts, at every clean stop of the source, and at a pause of 0.9 s at their edge. By reading, a bridge always had the programme, and so did a track that the slate lacks, and the past of a viewer with a long budget after the take's end.

**Causes.**

- An edge knew of the take only while a slate had a route and the channel had not finished. A slate reconnected at each scene cut, so the real group that was waiting went on at once.
- The programme's turn came when the slate's group was 0.7 s overdue, and the relay's own pause counted.

**Fix.** The take is a fact of the channel, whether or not a slate is in reach. The programme's turn comes only when no slate has sent a frame, on any track, for 2 s of the relay's running time, and 0.7 s after its own group came. That raises `slate_failed`. A real group that ended while it was kept off is never served afterwards, and for 30 s groups say so, since HLS fetches the other source's past by itself. A bridge has a filler too. A track that a working slate lacks gets nothing, but for cues.
A slate follows a scene cut on the same connection, with one group that is longer or shorter.

**Cost.** When a taken slate dies, a player with 1 s of margin can freeze or skip a group. Captions stop during a take. A newcomer waits up to 2.7 s while the slate is taken and has failed.

**Then.** A second test found the programme on the air when a source started under a taken slate. The slate took seconds to follow the new numbers, and only frames on the channel's count had shown that it worked. Now any of its frames does. So a taken slate that can never follow, as beside a stock source, leaves the channel `unavailable`.

**Left.** A source that is late for good is called live after 20 s, and its times step back. The slate's frames then stop for some seconds, so it counts as failed, and a few groups of the programme go out. Counting every frame did not cure that, and why they stop was not traced (`TestATakeOutlastsItsSourcesBecomingLateForGood`, marked).
A relay that restarts just after a take's end doesn't know when that was, so a long budget there can get what was kept off.

**Tests.** Those in `internal/core/slate`, and `slate_take_test.go` in `test/feeds`.
