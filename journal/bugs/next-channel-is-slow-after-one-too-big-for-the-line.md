# After a channel that was too big for the line, the next takes up to 20 s

**Found by** a second judge from outside, with its own workloads.

**How it showed.** Viewers on 2 Mbit/s changed from a 6 Mbit/s channel to one of 1 Mbit/s. Some were told `unavailable`, and logged healthy relays as silent.

**Cause.** Each relay that was asked put a buffer's worth on the one line. The losers of a contest were dropped, but their bytes still had to pass, so the winner seemed silent and they were asked again.

**Fix.** After three contests, each within 15 s of the last, a second relay is asked only every 8 s, or after 2 s without a byte. That outlasts a change of channel.

**Test.** `TestAChannelThatFitsPlaysSoonAfterOneThatWasTooBigForTheLine` in `client`, whose connections share one queue: the first group comes after about 3 s. `TestAJammedLineIsAskedForFewerCopies` has the trace for the browser.

**Cost.** If its relay falls silent within 15 s of a jam, a viewer asks the next only 2 s after the last byte.
