# A clean handover to a standby that started beyond a cut skips groups of an undeclared source (open)

**Found by** a tester who checked the promises after the fix for [a false `ended` in a cut](ended-while-an-unknown-source-is-live-beyond-a-cut.md).

**How it shows.** The standby starts beyond a cut, and the main source then finishes. Library viewers move to the other side. Those of an undeclared channel skipped one 2 s group, in three runs of four,
or up to 1.5 s of single frames of sound. After a kill they once resumed in 3.008 s. Before that fix they were told `ended`, and got nothing more.

**Cause.** Not traced. Nobody had watched the standby, and a stock source sends nothing until it is asked, so what it made before the viewers came is probably gone.

**Fix.** An ingress remembers for an hour which tracks of a channel were wanted there. While the mesh is split and one of the channel's sources is out of reach, it keeps asking a source with no catalog for those.
`TestAnUndeclaredStandbyBeyondACutHasGroupsReadyForViewers` in `internal/core` shows that. Movers also no longer wait 350 ms for groups from before their place, when one of them has a long budget.

**Cost.** Such a standby sends its media to its relay during a cut, though nobody watches.

**Still open.** A relay that has never served the channel knows no names to ask for. And groups of one frame of sound come 1.1 to 1.7 s late, so `TestSequences/hands-over-to-a-standby-beyond-a-cut` keeps a narrower mark.
Those sources stop a while before their finish arrives, and without a line-up an edge waits 1 s before it sends viewers beyond a cut. Not waiting once no source is live changed nothing. A shorter wait would send every viewer to another relay at each hiccup, while any relay is dead.

**With a [line-up](../line-up.md).** Fixed. The guess above was right for the skips, and a wait of 1 s at the edge made short groups late. `TestSequences/hands-over-to-a-listed-standby-beyond-a-cut` held with seeds 1 to 3; `TestViewersLookAtOnceForAListedStandbyBeyondACut` is its twin in virtual time.
