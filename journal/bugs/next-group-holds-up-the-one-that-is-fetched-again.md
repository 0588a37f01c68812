# A source's next group holds up the standby's copy of one that it gave up

**Found by** a sweep of the simulator with `-narrow`.

**How it showed.** The only link carried 1.1 to 1.6 times the channel. The source in use aborted a group. Viewers skipped it, and the next came after more than 3 s.

**Cause.** The source went on with its next group while the standby's copy crossed the same link. The edge then withdrew the standby, since the active route had a backlog.

**Fix.** The standby would take over with that group anyway. So it does once it has been catching up for 100 ms, or shows a backlog, and the old route stops carrying (`rescues` in `splice/crowd.go`).

**Test.** `TestAGroupThatIsGivenUpIsFetchedAloneOverANarrowLink` in `internal/check/sim`. Of 600 scenarios near its three, 502 failed and 32 do. Those are part of [an open bug](failover-on-a-narrow-link-resumes-late.md).

**Cost.** If the standby fails before it has brought the group, the first source has to be asked again, which takes a round trip.
