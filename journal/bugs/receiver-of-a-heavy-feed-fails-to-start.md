# A receiver of a feed over 20 Mbit/s fails to start

**Found by** a tester of the libraries and connectors. 9e1a9ae's recipe has it too.

**How it showed.** Two of eight receivers that joined a feed of 30 Mbit/s exited, with "dimensions not set".

**Cause.** ffmpeg stops analysing after 5 MB, which was less than the wait for a keyframe.

**Fix.** `$TS` has `-probesize 50000000`, which covers 2 s of 200 Mbit/s.

**Test.** `TestTheRecipesJoinAHeavyFeedJustAfterAKeyframe` in `internal/clients/grouping`.

**Cost.** Up to 50 MB in ffmpeg while it starts.
