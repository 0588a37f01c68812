# A short group misstates a source's time

**Found by** `TestNumbersGoOnAfterTheyHaveDrifted`, which failed 2 runs of 8 for a standby that started beyond a cut.

**How it showed.** At the heal the standby took its partner for another feed, and shifted its own times by a group. The next failover then lost 2 s of pictures and sound.

**Cause.** A health record has the source's count, and the timestamp of its latest group. Other relays reckon the source's time from the two. The count came from the ingress's last report, and no report is sent when the expected group begins.
So after a short group the count was of that group and the timestamp of the next, and the time was out by up to 1.66 s until the next record. A receiver allows 1.5 s.

**Fix.** Both are of the same group.

**Test.** `TestTheMeshKnowsAPartnersTimeAmongShortGroups` in `test/feeds` fails every time without it.
