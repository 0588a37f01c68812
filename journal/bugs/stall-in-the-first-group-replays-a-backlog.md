# If its input stalls in the first group, `hitless publish` replays the backlog as fresh

**Found by** a tester of the clients. The last release has it too.

**How it showed.** A lone encoder was paused for 12 s, 1.4 s after its start, and then caught up. A viewer with a budget of 4 s got groups that were up to 13.5 s old, each with an age of 2.5 s.

**Cause.** The library dates groups by the frame that was written soonest. `hitless publish` writes none until it has found the keyframes and asked for the channel's time, so the library never saw those that had come on time.

**Fix.** `Track.Made` takes the time at which each sample came, whether it is then held or dropped, and the first group is dated by the soonest.

**Test.** `TestGroupsAreDatedByPicturesThatWereHeldBack`. The tester's script passes. Starts from UDP, SRT, a file, a live HLS playlist with `-re`, and x264 with a fragment for each group play as soon as before.

**Cost.** A first group that was held for longer than the budget is no longer served. A source that stalls in its first group and never catches up is late for 20 s, as after any other stall.
