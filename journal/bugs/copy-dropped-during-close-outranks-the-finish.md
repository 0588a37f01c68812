# A copy that is dropped during `Close` outranks the finish

**Found by** an independent recorded check, in its random endings. It remained in 2 of 8 runs of one story after the [other fixes](../last-words.md#namesakes).

**How it shows.** A publisher's relay pauses for 2 s as it closes, so it opens a copy at another. The first relay wakes and takes the finish, and the publisher exits with 0. Viewers stay on `unavailable`.

**Cause.** The publisher hangs up the new copy with no finish, 60 ms after the finish at the first relay. That is the later connection, and it was not silent before the finish, so its loss counts.

**Fix.** To the relays this is a new process that crashes as the old one stops, which must not end the channel. So a publisher that is closing keeps each copy that may be later than the one that took its finish, and finishes that too.

**Test.** `TestCloseFinishesACopyThatItOpenedDuringAPause` in `client`. It replaces a marked test of the word alone, which asked relays to tell those two apart.

**Cost.** `Close` waits for that copy: 0.6 s as a rule, and until the dial times out if its relay is silent.

**Second fix.** A relay that stayed paused for longer woke to a loss, which it could not tell from a crash. A finish now covers every connection with [its process id](../last-words.md#namesakes). `Close` still finishes its copies, for older relays. The tests are `TestCloseFinishesACopyWhoseRelayStaysPaused` in `client`, and `TestACopyThatIsAnnouncedAfterItsProcessHasFinishedIsNoLoss` and `TestAFinishStandsForEveryConnectionOfItsProcess` in `internal/core/route`.
