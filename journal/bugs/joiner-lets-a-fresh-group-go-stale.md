# A joiner with a budget of 3 s lets a whole, fresh group go stale

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** The joiner was told `unavailable`, and had its first group after 11.4 s, beside a standby that had whole ones.

**Cause.** The edge waited for the active route's late copy until 10 ms before the standby's went stale. No step fell in those 10 ms.

**Fix.** It waits only if that copy will be fresh with 30 ms to spare.

**Test.** `joiner-lets-a-whole-group-go-stale.yaml` in the simulator.

**Cost.** None.
