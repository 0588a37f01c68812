# One session that reads nothing takes every seat

**Found by** a tester of access and operations.

**How it showed.** A session said that it was a mover, subscribed 256 times to one track, and read nothing. It held 232 seats of an 800 Mbit/s relay, and every other viewer was refused.

**Cause.** A seat cost the client nothing, and was kept whether or not its groups were taken.

**Fix.** A seat is unread until a group has been finished, and again when one is given up. A session with 24 Mbit/s of unread seats gets more only while three quarters of the room are free.
A subscription that has taken no group for 9.5 s must ask again, under the same rule (`viewer/unread.go`). The same session then left 78% of the room free.
Many sessions could still hold 24 Mbit/s each for good. So on a nearly full relay, a seat in which no group has been taken for 2.75 s, and two have been lost, is taken back.

**Tests.** `TestASessionThatReadsNothingKeepsNobodyOut`, `TestManySessionsThatReadNothingKeepNobodyOut` and `TestASessionThatStopsReadingLosesItsSeats`, in `internal/session/admit`. `TestAWallOfScreensGetsIntoARelayThatIsHalfFull` and `TestAFullRelayKeepsAViewerWhoseLineStalls` are ordinary use.

**Cost.** On a loaded relay, a session that asks for dozens of video tracks at once gets them about eight at a time. A viewer whose line carries no group may be told `overloaded` by a nearly full one.
In drills, newcomers and movers whose lines were stalled for 6 to 16 s before their first group skipped nothing, and no promise broke. The movers played again within about 2 s of the line's return.

**Open: no fix is possible without a limit on an address or a token.** Sessions that ask afresh every few seconds still take every seat. That is open, and `TestSessionsThatKeepComingAndReadNothingKeepNobodyOut` is marked as expected to fail.
No rule on reading can stop it. Until its first group is due, such a session looks the same as a mover on a slow line, whose seat P2 forbids giving away. It takes a limit on one address or one token, and an audience may share both.
A bound on all unread seats together would let the same sessions keep everybody out more cheaply, since a newcomer has read nothing either. Taking seats from the oldest only makes them dial again.

**Fixed later.** One that had read, and then left even its notices unread, kept a seat until it was closed for that after 60 s. Its subscription was stuck in the notice's write, so it gave up no group.
After 4 s that write now passes to a goroutine of its own (`notice/outbox.go`), and the rules above apply. `TestViewersThatLeaveEvenTheirNoticesUnreadLoseTheirSeats` left 35% of the room free after 16 s, and now leaves over 90%. It was not tried on real processes.

**Narrowed.** A token may now have a `seats` claim, which bounds its holders at each relay (`TestATokensHoldersShareItsSeats`). It has no default, since a whole audience may share one token. Public channels, and tokens without it, stay open to this.

**Not built.** Two subscriptions to a track for each session: 256 different tracks would do the same harm, and a wall of screens may show one thrice.
