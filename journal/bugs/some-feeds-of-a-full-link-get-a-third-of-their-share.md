# Some feeds of a full link get a third of their share

**Found by** a tester who read the fix for [a backlog on a narrow link](backlog-on-a-narrow-link-costs-a-fresh-group.md), which caused it, and ran random links in virtual time with and without its limit.

**How it showed.** Eight equal feeds shared a link that dipped to nine tenths of their rate for 4.5 s. The worst frame waited 1.0 s, against 0.55 s without the limit. It was not tried with real processes.

**Cause.** A feed's turn was cut to what was left of the write, and it then went to the back. With equal feeds, every other one was last in each write.

**Fix.** A turn has the same length for every feed in a write (`link/queue.go`). That frame now waits 0.74 s.

**Test.** `TestLiveFeedsShareSmallWritesEvenly` in `internal/session/link`.

**Cost.** With several feeds waiting, a write under a limit can be half of that limit, where it was a quarter.
