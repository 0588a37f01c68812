# A clean handover to a standby that started beyond a cut skips groups of an undeclared source (open)

**Found by** a tester who checked the promises after the fix for [a false `ended` in a cut](ended-while-an-unknown-source-is-live-beyond-a-cut.md).

**How it shows.** The standby starts beyond a cut, and the main source then finishes. Library viewers move to the other side. Those of an undeclared channel skipped one 2 s group, in three runs of four,
or up to 1.5 s of single frames of sound. After a kill they once resumed in 3.008 s. Before that fix they were told `ended`, and got nothing more.

**Cause.** Not traced. Nobody had watched the standby, and a stock source sends nothing until it is asked, so what it made before the viewers came is probably gone.

**Test.** `TestSequences/hands-over-to-a-standby-beyond-a-cut`, which needs `-faults`, is marked as expected to fail.

**Not reached.** No fix was tried.

**With a [line-up](../line-up.md).** Fixed. The guess above was right for the skips, and a wait of 1 s at the edge made short groups late. `TestSequences/hands-over-to-a-listed-standby-beyond-a-cut` held with seeds 1 to 3; `TestViewersLookAtOnceForAListedStandbyBeyondACut` is its twin in virtual time.
