# The programme went out while the slate was taken

**Found by** an independent test of the core and the slate.

**How it showed.** Viewers got a live group between the slate's at 22 of 24 scene cuts, at every clean stop of the source, and at a pause of 0.9 s at their edge. By reading, a bridge always had the programme, and so did a track that the slate lacks, and the past of a viewer with a long budget after the take's end.

**Causes.**

- An edge knew of the take only while a slate had a route and the channel had not finished. A slate reconnected at each scene cut, so the real group that was waiting went on at once.
- The programme's turn came when the slate's group was 0.7 s overdue, and the relay's own pause counted.

**Fix.** The take is a fact of the channel, whether or not a slate is in reach. The programme's turn comes only when no slate has sent a frame, on any track, for 2 s of the relay's running time, and 0.7 s after its own group came. That raises `slate_failed`. A real group that ended while it was kept off is never served afterwards, and for 30 s groups say so, since HLS fetches the other source's past by itself. A bridge has a filler too. A track that a working slate lacks gets nothing, but for cues.
A slate follows a scene cut on the same connection, with one group that is longer or shorter.

**Cost.** When a taken slate dies, a player with 1 s of margin can freeze or skip a group. Captions stop during a take. A newcomer waits up to 2.7 s while the slate is taken and has failed.

**Then.** A second test found the programme on the air when a source started under a taken slate. The slate took seconds to follow the new numbers, and only frames on the channel's count had shown that it worked. Now any of its frames does.

## While the slate follows its channel

A third test still had the programme in 10 of 23 such starts. And a source that turned late for good put it on the air, or left viewers dark for 19 s.

**Cause.** A slate follows a new count, or a step back, by connecting again as a new source. The edge's splicer of slates took that source for astray, or for late by its predecessor's clock, which it keeps for 20 s. So it did not ask it for frames, or dropped them as stale. With no frames the slate had "failed". The splicer was started afresh only when the *programme* was renumbered, which is up to 3 s before the slate hears of that.

**Fix.**

- Under a take the slate sets the count. The programme's numbers, and its `renumbered`, reach nobody. Viewers are renumbered when the slate's own numbers jump or step back by over 1.4 s, or when the programme returns on others. So a slate that can't follow, as beside a stock source, plays too.
- The splicer of slates starts afresh whenever the only slates that keep their own time can't go on from what it has had (`IsLeftBehind`).
- A slate finishes its open group before it connects again. Without that, viewers waited 3.0 to 3.5 s.

**Not chosen.** A slate that keeps its old count until the take ends is simpler, but the programme's first picture would then always come with `renumbered`. Renumbering at a step of over 1 s broke a test in which a source is 1.2 s late and nobody is disturbed.

**Cost.** A step back of 1.4 to 4 s now renumbers viewers of a taken slate. A smaller one holds its picture for that long.

## Behind a slow link

**Found by** a developer, on real processes. With a link at 95% of the programme's bitrate, viewers had the programme for all 24 s that this lasted.

**Cause.** The slate's feeds gave way to the programme's, which nobody was getting. They had no room, so the slate failed.

**Fix.** Under a take the slate's feeds are primary, and the programme's give way while it is kept off.

An independent test found the same leak at one HLS player's join, whose past filled a link of three times the bitrate. It also saw two groups go out after such a link had gone down. The time for which an edge is cut off no longer counts as the slate's silence, so it has its 2 s after a heal.

## After a restart

A relay that started just after a take's end didn't know when that was, so a long budget there could get what had been kept off. It now goes by the release's stamp, but no later than its own start. That is the operator's clock. A slow one leaves the old fault, and a fast one costs a long budget its past for the relay's first 30 s.
Every relay could instead drop its cached groups at a release. That needs no clock, but a walk of all feeds for each channel, and was not built.

**Tests.** Those in `internal/core/slate`, and `slate_take_test.go` and `slate_stories_test.go` in `test/feeds`. In 500 random stories of four mishaps each, no viewer had the programme. In one a group of the slate was skipped: the channel had left a number out, and the slate made a group of 4 s.
