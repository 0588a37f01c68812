# After a channel that was too big for the line, the next takes up to 20 s

**Found by** a second judge from outside, with its own workloads.

**How it showed.** Viewers on 2 Mbit/s changed from a 6 Mbit/s channel to one of 1 Mbit/s. Some were told `unavailable`, and logged healthy relays as silent.

**Cause.** Each relay that was asked put a buffer's worth on the one line. The losers of a contest were dropped, but their bytes still had to pass, so the winner seemed silent and they were asked again.

**Fix.** After three contests in one search, each track asks a second relay only every 8 s, or after 2 s without a byte. That lasts 15 s, so it outlasts a change of channel. [A first version](a-viewer-of-several-tracks-takes-a-move-for-a-jam.md) counted all contests together.

With `DeliveryWhole`, a channel that took three quarters of the line or more had had no contests, and the next one's first group still came after up to 15 s. What had been sent of the old channel's last group was discarded unseen,
so the relay seemed silent, others were asked, and the jam began. A viewer knows how long its groups take, so it now blames no relay until the one that it gave up would have passed. Taking two contests for a jam had been tried: it gave 11 s at worst, and cost groups in ordinary moves.

That still failed if the change came within a round trip of the relay's next write. The viewer had had no notice of that group, so it did not wait for it. It now also counts a group that is about to be written.
This showed in 1 run of 240 under the race detector, and changes to the relay's sends were wrongly suspected. A sweep of the change's time in steps of 10 ms failed 5 of 200, all in that round trip, and now none.

**Test.** `TestAChannelThatFitsPlaysSoonAfterOneThatWasTooBigForTheLine` in `client`, whose connections share one queue: the first group comes after about 3 s. `TestAChannelThatFitsPlaysSoonAfterOneThatNearlyFilledTheLine` is beside it. `TestAJammedLineIsAskedForFewerCopies` and `TestAChangeOfChannelWaitsForTheLineToClear` have the traces for the browser.

**Cost.** If its relay falls silent within 15 s of a jam, a viewer asks the next only 2 s after the last byte. On a narrow line, one that dies just at a change of channel is left up to 1.5 s later.
