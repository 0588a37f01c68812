# A lone source with short groups loses several when its site is cut off

**Found by** a tester of the clients.

**How it showed.** A source of 250 ms groups listed the three relays of its own site, and then one in another. When its site was cut off, a viewer elsewhere resumed after 2.8 s and skipped two or three groups that were still fresh.

**Cause.** After a move, the publisher sent again only the groups of the last 1.5 s. The move took longer: 1.1 s to learn of the cut, and 300 ms for each listed relay on the same side.

**Fix.** For a declared track, whose groups carry their births, the 1.5 s count back from when the publisher learnt of the trouble, up to an age of 3.3 s. A relay that is on a side already served no longer delays the next dial.
The same viewer resumes after 1.5 s, and skips nothing.

**Test.** `TestAPublisherSendsAgainEveryShortGroupThatACutHasKeptBack` in `client`.

**Cost.** A slow move sends up to 3.3 s of short groups again. An undeclared track keeps the old limit, since a relay would take its older groups for new.
