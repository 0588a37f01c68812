# A channel is withdrawn just before a standby's group comes

**Found by** a sweep of 100,000 fresh seeds with `-crowded`. The last release fails it too.

**How it showed.** A standby that sends whole groups stops offering its track, and is back 1.4 s after the main source has stopped too. Its link has lengthened. Viewers are told `unavailable` 0.24 s before its group comes.

**Cause.** The signal is put off for a group that is due soon. The standby had finished its group before the request reached it, so the edge went by the one after, which was due too late.

**Fix.** A fresh group that is finished, has been asked for and has not come counts as on its way (`bringsGroup` in `splice/condition.go`).

**Test.** `TestAChannelIsNotWithdrawnWhileAStandbyThatIsBackHasAGroup` in `internal/check/sim`. Of 200 scenarios near it, 98 failed and none does.

**Cost.** If that group never comes, the signal is up to 1.8 s later, which is within P4.
