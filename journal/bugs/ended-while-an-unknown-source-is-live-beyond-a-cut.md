# Viewers are told `ended`, or move late, while a source that their relay never heard of is live beyond a cut

**Found by** a tester of the core, with real processes.

**How it showed.** Two sites were cut apart, and a standby started on the far side. Go and browser viewers listed an edge on each side.

- When the main source finished they got `ended`, and nothing more. So they did if the standby was old, but the near relays had restarted.
- When it was killed they resumed after 5 to 7 s.
- After a true end, those who stayed subscribed never got a programme that began beyond the cut.

**Cause.** An edge counted only the sources that it had heard of, though it knew that relays were missing.

**First fix.** The mesh was split once two or more relays had been missing for 3 s, which were linked when they went or which this relay has never seen (`route/split.go`). While it is:

- No track ends. Library, stock and HLS viewers get `unavailable`, and `ended` follows the heal if no source has turned up.
- A track with no usable route, or none that has given hope for 1 s, tells its viewers to move.
- A library that goes on asking after an end is told to move too.
- A track whose end is held back still forgets its count. A tester who read the first fix found the next programme taken for late, if it counted afresh: by 2 s on real processes, and up to 14 s in a test.

**Tests.** `split_test.go` in `internal/core`, `internal/core/route` and `internal/session/...`. The tester's five scenarios hold.

**Cost.** A dead site looks like a cut one. While two linked relays that died together are both away, or two of the mesh file are not running, channels end with `unavailable`: `hitless watch` does not exit, and HLS has no `EXT-X-ENDLIST`.
Their library viewers wait at every relay that they list, as do those of a channel that has lost its sources. Each dials every listed relay that is away about 1.3 times a second.
If the next programme counts afresh before they have said `unavailable`, those that know several relays ask the others first, as after a crash, which takes 2 s and can lose its first group.
That lasts until all but one are back, or are dropped from the mesh file. With no mesh file it lasts for an hour at most, and a cut that is longer is taken for a removal.

**Why no relay can do better.** Take two histories. In one, some relays are killed, and later the only source finishes. In the other they are cut off at the same moment, a standby starts at one of them, and the same source finishes.
Nothing crosses in either, so each near relay has the same messages at the same times. The first is owed `ended` and the second must not get it, so any rule is wrong in one.

**Second fix.** The first took a relay that went alone for dead, and waited 3 s. An independent test of the core showed a false `ended` there, on real processes. Now any relay that is missing when the last source finishes holds back the end, and splits the mesh 3 s after it went.
A relay that drained is not missing. Relays tell each new peer how the absent ones went (`route/parting.go`), so that this outlasts their own restarts.
The tests are the case `one relay` of `TestAChannelDoesNotEndWhileASourceMayHaveStartedBeyondACut`, `TestViewersLookBeyondACutWhenTheirSourceFails` and `TestARelayThatDrainedIsMissingNowhereUntilItHasBeenBack`.

The cost above now applies while any one relay is dead: no channel without a line-up ends.

**Not tried.** A library that lists the missing relay could ask it before believing an end. Every viewer would then dial its whole list at each end while any relay is dead, and stock and HLS viewers would gain nothing.

**With a [line-up](../line-up.md).** Fixed for a channel whose sources are listed: it ends only while all their relays are in reach, and no other relay matters (`TestAListedChannelDoesNotEndWhileOneOfItsRelaysIsOutOfReach`, `TestADeadSiteElsewhereIsNothingToAListedChannel`). A pair also waits out the second in which a silent link is not yet down (`TestAListedPairDoesNotEndBeforeASilentCutCouldShow`).

**What stays open.** `TestAChannelEndsWhileARelayIsDead` in `internal/core` shows the end that a dead relay holds back, and is marked as expected to fail.
