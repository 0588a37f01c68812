# One damaged fragment can exhaust a relay's memory

**Found by** a tester with real encoders and players.

**How it showed.** A frame of 270 KB became 105 MB of HLS segments. The limits allowed about 400 GB.

**Cause.** Every run of a fragment could point at the same bytes, and splitting or retiming a group copies each sample.

**Fix.** The parser refuses a fragment whose samples add up to more than its size. That covers `hitless watch` and `hitless publish` too.

**Test.** `TestSamplesMayNotShareTheirBytes` in `internal/format/fmp4`.

**Cost.** None.
