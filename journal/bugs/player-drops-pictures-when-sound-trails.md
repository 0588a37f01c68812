# The player drops pictures when a feed's sound is multiplexed a second from them

**Found by** an independent test of the clients.

**How it showed.** With no fault, and true timestamps, the default player showed 60% of the pictures and 80% of the sound, and said `playing`. It took an offset of 1 s or more, either way.

**Cause.** One lag serves both tracks, but each arrival capped it by its own track's budget. The later track moved the playhead back, and the earlier one forward again, in every group.

**Fix.** The limits come from all the tracks that flow (`limits`, in `playhead.ts`). The playhead aims to keep the earlier track within the budget, unless the later would then be too late to play.
It jumps forward only when the later track is over the budget, so a late group is still shown whole. Going back for late sound now allows for the sound card.

**Tests.** "all play when the audio is multiplexed ... behind the rest" and "a failover ... loses nothing when ...", in `web/test/player-clock.test.ts`, for offsets up to 2.4 s.

**Cost.** The later track's margin is less by the offset, so a failover is more likely to pause such a feed. The earlier track is then older than the budget, by the offset at most, until the time is regained.
With an offset over 1.9 s it always is, since the rest of its moment is not whole any sooner.

**Not chosen.** Counting the budget from the later track alone is simpler, and keeps the whole margin. But the picture of any feed with an ordinary offset would be over the budget all the time.

**Further apart.** Tracks more than 2.5 s apart passed for two clocks (`Timeline`), and played out of step. A clock now keeps an offset for each kind, and a track joins one that its own run began, up to 8 s away.
"are in step with the audio multiplexed ... behind" tests up to 5.4 s, through a failover to other timestamps.

**Left.** A stock source states no run, and keeps the limit of 2.5 s: one whose tracks each count from their own start gives the same input, and is right by arrival. "a stock source's sound that is multiplexed 3 s behind its picture is in step" is expected to fail.
