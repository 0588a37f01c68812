# A joiner behind a narrow link starts late, beside a source with another count (open)

**Found by** a sweep of the simulator, with mixed sources. The last release passes this seed.

**How it shows.** The path to two aligned sources carries 45% of the channel. A third source, on a good path, has restarted its count. A viewer who joins then has no group within 3 s.

**Cause.** Not known, and no fix has been tried.

**Test.** `TestAJoinerBehindANarrowLinkStartsInTimeBesideAnotherCount` in `internal/check/sim` is marked as expected to fail.
