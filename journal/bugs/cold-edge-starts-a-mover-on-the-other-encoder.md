# A cold edge started a mover on the other encoder

**Found by** the test of [a relay's restart](hls-player-gets-pictures-again-after-its-relay-restarts.md).

**How it showed.** A viewer came back to a relay that had restarted. That started on the unlocked standby, and 10 s later all its viewers skipped 1 to 2 s at the failback.

**Cause.** The group that the viewer asked for was just too old at the main source. The standby's keyframes were later, so its group of that number was still fresh, and the edge changed source to save it.

**Fix.** An encoder with another clock is not sought for a group that is too old at the active one, for the shortest budget among the viewers. By the longest, an HLS player that came a moment later brought the fault back.

**Test.** `TestAViewerThatMovesToAColdEdgeStartsOnTheEncoderThatItWillKeep` in `test/feeds`.

**Cost.** That viewer lacks a group which it could have had from the standby.
