# A relay's crash costs groups to the viewers of sources that never used it

**Found by** a tester who read the fix for [a cut that hides a single relay](source-misses-a-cut-that-its-relay-does-not-count.md). It was never in a release.

**How it showed.** 1,000 library sources in one process listed three relays, and a fourth that nobody used was killed. In three runs of four, 200 viewers then skipped 1 to 32 groups and got 9 to 53 late.
All processes shared four cores. With 300 sources nobody was harmed.

**Cause.** Every source was told of the missing relay at its next probe, so 2,000 handshakes came within 200 ms. They delayed media and probes, and sources took their own relay for silent.

**Fix.** While it has lost sight of one relay at most, a relay tells 100 sources at once and then 200 a second (`SetDoubtfulSide` in internal/session/viewer). One that has no link, or has lost sight of two, still tells all at once.
That alone made the viewers of a relay that did live beyond a cut wait up to 4.5 s more with 1,000 sources. So a source that finds the other side says so in its probes, and its relay then tells 200 at once and 1,000 a second.

**Tests.** `TestSourcesAreToldOfADoubtfulCutAFewAtATime` and `TestEverySourceLooksBeyondADoubtfulCutInTime` in `client`. The tester's run now harms nobody.
With a listed relay on another side, 1,000 sources had all reached it 1.8 to 2.0 s after the loss, where it had taken 5.1 s. That was three runs, with every process on three cores.

**Cost.** In one of those runs, 5 groups of 1,000 came over 0.4 s late to viewers whom the cut had not touched. None was skipped.

**Still open.** Each 1,000 sources at an ingress still take about 1 s, so with several hundred the viewers beyond the cut can resume late.
Telling them faster is what cost other viewers their groups. `TestThousandsOfSourcesLookBeyondADoubtfulCutInTime` is marked as expected to fail.
A later change of the mesh [takes new turns](moves-cost-more-while-a-relay-is-missing.md).

**With a [line-up](../line-up.md).** A listed source is told of a cut only if a relay at which it may enter is missing, so only those take turns (`TestAListedSourceLooksBeyondACutOnlyForItsOwnRelays`). Hundreds that all list the missing relay are as slow as before.

**The arithmetic.** One missing relay counts after 1.5 s, and a connection and the open group take about 0.5 s on a wide line. That leaves 1 s of turns, or about 1,000 sources at one ingress; on 1.5 times the bitrate it leaves none.
The turns could go if one `hitless ingest` asked each relay once for all its feeds. That was not built.
