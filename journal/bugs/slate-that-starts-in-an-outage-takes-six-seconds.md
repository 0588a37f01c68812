# A slate that started in an outage took 6 s to go on the air

**Found by** a recorded check, once, and then by a test in virtual time, after every crash of the last source.

**Cause.** The channel still had a timeline, so the slate waited for its catalog. With no source, only `unavailable` ended that wait.

**Fix.** It waits 1 s if no source is live and no slate was there before it, which may have the real catalog. The timeline's flag tells a slate of that. At first it told of any other slate, and an independent test found that two which started together waited for each other. At a relay of 2bde6d45 the wait is as it was.

**Test.** `TestASlateThatStartsInAnOutageIsOnTheAirWithinThreeSeconds` in `test/feeds`. Two beside it show that other things which that check saw no longer happen: budgets of 2.3 to 3 s get the slate, and sound that stalls alone gets none of it.
