# After a channel that was too big for the line, the next takes up to 20 s

**Found by** a second judge from outside, with its own workloads.

**How it showed.** Viewers on 2 Mbit/s changed from a 6 Mbit/s channel to one of 1 Mbit/s. Some were told `unavailable`, and logged healthy relays as silent.

**Cause.** Each relay that was asked put a buffer's worth on the one line. The losers of a contest were dropped, but their bytes still had to pass, so the winner seemed silent and they were asked again.

**Fix.** After three contests in one search, each track asks a second relay only every 8 s, or after 2 s without a byte. That lasts 15 s, so it outlasts a change of channel. [A first version](a-viewer-of-several-tracks-takes-a-move-for-a-jam.md) counted all contests together.

**It is still open** after a channel that takes three quarters of the line or more, and so has had no contests. With `DeliveryWhole`, in virtual time, the next channel's first group came after 5 to 7 s on average and 15 s at worst; with the default delivery, after 2.7 s at worst (at 75% and 90% of the line). The old channel's last group delays the new one's first, and three contests must pass before the jam is known. Two contests gave 11 s at worst, but cost groups in ordinary moves. `TestAChannelThatFitsPlaysSoonAfterOneThatNearlyFilledTheLine` is expected to fail.

**Test.** `TestAChannelThatFitsPlaysSoonAfterOneThatWasTooBigForTheLine` in `client`, whose connections share one queue: the first group comes after about 3 s. `TestAJammedLineIsAskedForFewerCopies` has the trace for the browser.

**Cost.** If its relay falls silent within 15 s of a jam, a viewer asks the next only 2 s after the last byte.
