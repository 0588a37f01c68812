# After a site goes silent, the later dials come too late

**Found by** a tester of crowded relays.

**How it showed.** With three silent relays before a good one, the fourth dial came after 1,000 ms, and 19 of 200 viewers resumed late. In a crowd of 25,000, one wasted dial was enough.

**Cause.** Patience doubled with each pending relay, even one that had never answered. A crowd's second dial always waited 470 to 780 ms.

**Fix.** Without a crowd, silent relays earn no patience. In a crowd, the first wait ends when a move would just be in time, but lasts at least 200 ms. A flat 200 ms was not taken: it would double the handshakes of movers who have time to wait.

**Test.** `TestTheThirdWaveComesInTime` and `TestACrowdResumesInTimeWhateverItsFirstDialMeets`, in `internal/policy/move`.

**Cost.** A viewer who is short of time makes a second handshake if its first takes over 200 ms. One that has searched within the last 10 s still waits longer.
