# Groups of 8 s or more bring a false `unavailable`

**Found by** a tester of the core, on real processes.

**How it shows.** With no fault and a long enough budget, the Go and TypeScript libraries say `unavailable` just before a group, again and again. Groups of 7, 7.5 and 7.9 s brought no signal, and those of 8, 8.4 and 9 s did.

**Cause.** A library gives up 8 s after the last group, whatever the period (`unavailableAfter` in `internal/policy/move` and `web/src/move`). The rest of the promised 10 s is for asking other relays, and for late timers.

**Test.** `TestPunctualLongGroupsBringNoSignal` in `client`. Its case of 8.4 s is marked as expected to fail.

**What cannot be fixed.** A viewer is promised a group or a signal within 10 s of the last group, so groups of over 10 s must bring a signal.

**Not reached.** Shorter ones could be spared, by waiting while the relay says that the next group is on its way. That would leave less time to ask other relays.

**Fixed since,** up to 9.2 s. While its relay is in touch and the period, or the first group's age, is over 6.8 s, a library takes the overtime that a sweep has. The test has lost its mark.

**And up to 9.9 s.** With groups of 9 to 9.9 s, a library waits 9.9 s (`TestPunctualGroupsOfNearlyTenSecondsBringNoSignal`, and a test in `web/test/driver.test.ts`). For those alone, a late timer has only 100 ms.

**What is left.** A failover that delays a group of 8.8 s by 0.7 s still brings the signal (`TestALongGroupThatAFailoverDelaysBringsNoSignal`, marked). Waiting 9.9 s for all long groups would trade that for a signal after 10 s whenever a timer is 100 ms late.
