# A lone source leaves its viewers for a side of a cut that has none

**Open.** **Found by** a tester of the core, whose scenario another reran after the fix for a publisher that fills its uplink.

**How it shows.** A channel's only source has an uplink of 1.5 times its bitrate. Its relay, which has all the viewers, is cut off. The source moves to the larger side, and viewers who can't follow are dark until the cut heals.
The last release kept them playing, and darkened the other side.

**Cause.** With room for one copy, the publisher chooses by the number of relays. It is not told where the channel is watched.

**No fix was tried.** A relay could say whether its side wants the channel. The publisher would then have to go on asking, since viewers of the side that it leaves out can join at any time.
Where both sides have viewers, such a line can serve only one.

**Test.** `TestAPublisherOnANarrowUplinkLeavesNoViewersForASideWithNone` in `client` is marked as expected to fail.
