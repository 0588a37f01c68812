# One session that reads nothing takes every seat

**Found by** a tester of access and operations.

**How it showed.** A session said that it was a mover, subscribed 256 times to one track, and read nothing. It held 232 seats of an 800 Mbit/s relay, and every other viewer was refused.

**Cause.** A seat cost the client nothing, and was kept whether or not its groups were taken.

**Fix.** A seat is unread until a group has been finished, and again when one is given up. A session with 24 Mbit/s of unread seats gets more only while three quarters of the room are free.
A subscription that has taken no group for 9.5 s must ask again, under the same rule (`viewer/unread.go`). The same session then left 78% of the room free.

**Tests.** `TestASessionThatReadsNothingKeepsNobodyOut` and `TestASessionThatStopsReadingLosesItsSeats`, in `internal/session/viewer`. `TestAWallOfScreensGetsIntoARelayThatIsHalfFull` is ordinary use.

**Cost.** On a loaded relay, a session that asks for dozens of video tracks at once gets them about eight at a time.

**Limits.** Many sessions each hold their 24 Mbit/s, since nothing limits one address or one token. That is open, and `TestManySessionsThatReadNothingKeepNobodyOut` is marked as expected to fail.
A bound on all unread seats together would let the same sessions keep everybody out more cheaply, since a newcomer has read nothing either. Taking seats from the oldest only makes them dial again. One that has read, and then leaves even its notices unread, can keep its seats until it is closed for that after 60 s.

**Not built.** Two subscriptions to a track for each session: 256 different tracks would do the same harm, and a wall of screens may show one thrice.
