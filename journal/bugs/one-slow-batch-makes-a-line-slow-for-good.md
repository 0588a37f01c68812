# One slow batch makes a viewer's line slow for good

**Found by** the developer who was fixing moves on lossy lines, from a breach of P2 in `scenarios/lines/lossy.yaml`.

**How it showed.** At four times the bitrate, 80 ms and 1% loss, 5 library viewers of 320 on TCP got every group 1.6 s after its end, where the rest had it after 0.7 s. At a failover such a viewer skipped a group, and could resume after more than 3 s.

**Cause.** A line is timed by its first batches. One that lost packets made it seem so slow that no later batch was sent ahead, so none timed it again. Its ends were held for as long as the budget allowed, and a second copy was thought too late for it.

**Fix.** A whole group that is confirmed bounds the line's time too. One that goes whole to a line that seems slow, and whose end is held anyway, is always confirmed.

**Test.** `TestOneSlowBatchDoesNotMakeALineSlowForGood` in `internal/session/send`. In the drill, none of 320 viewers was left so.

**Cost.** None. The viewer is still thought slow for one group.

**Tried.** Restarting BBR on such a line changed nothing: 2 of 160, against 3.
