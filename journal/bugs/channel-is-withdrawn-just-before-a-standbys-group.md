# A channel is withdrawn just before a standby's group comes (open)

**Found by** a sweep of 100,000 fresh seeds with `-crowded`. The last release fails it too.

**How it shows.** A standby that sends whole groups stops offering its track, and is back 1.4 s after the main source has stopped too. Its link has lengthened. Viewers are told `unavailable` 0.24 s before its group comes.

**Cause.** Not known, and no fix has been tried.

**Test.** `TestAChannelIsNotWithdrawnWhileAStandbyThatIsBackHasAGroup` in `internal/check/sim`, marked as expected to fail.
