# A copy that is dropped during `Close` outranks the finish

**Found by** an independent recorded check, in its random endings. It remained in 2 of 8 runs of one story after the [other fixes](../last-words.md#namesakes).

**How it shows.** A publisher's relay pauses for 2 s as it closes, so it opens a copy at another. The first relay wakes and takes the finish, and the publisher exits with 0. Viewers stay on `unavailable`.

**Cause.** The publisher hangs up the new copy with no finish, 60 ms after the finish at the first relay. That is the later connection, and it was not silent before the finish, so its loss counts.

**Open.** To the relays this is a new process that crashes as the old one stops, which must not end the channel. So the publisher should withdraw every copy that it has announced before it hangs up (`internal/clients/supply`). That has not been tried.
`TestAFinishStandsForANewCopyThatIsDroppedWithIt` in `internal/core/route` is expected to fail. It tests only the word, and would move with such a fix.
