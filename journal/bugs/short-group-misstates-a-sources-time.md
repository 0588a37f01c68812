# A short group misstates a source's time

**Found by** `TestNumbersGoOnAfterTheyHaveDrifted`, which failed 2 runs of 8 for a standby that started beyond a cut.

**How it showed.** At the heal the standby took its partner for another feed, and shifted its own times by a group. The next failover then lost 2 s of pictures and sound.

**Cause.** A health record has the source's count, and the timestamp of its latest group. Other relays reckon the source's time from the two. The count came from the ingress's last report, and no report is sent when the expected group begins.
So after a short group the count was of that group and the timestamp of the next, and the time was out by up to 1.66 s until the next record. A receiver allows 1.5 s.

**Fix.** Both are of the same group.

**Why it came and went.** `test/feeds` runs in virtual time, but goroutines that are ready at one instant run in any order. Go also randomizes `select` and maps, with no seed that a test can set, so these stories can't be made to repeat.
Here the order of two links' return decided which record the standby heard first. A story that fails now and then has shown a real race each time, so hunt with `-count`, and then test the fact itself.

**Test.** `TestTheMeshKnowsAPartnersTimeAmongShortGroups` in `test/feeds` fails every time without it.
