# Drift and lateness put holes and wrong dates in a recording

**Found by** a review of the recorder, a field report about other software, and an independent test of the recorder.

**How it showed.** A faultless 29.97 fps feed had three gaps every 100 minutes. A slow encoder's newest groups were listed as gaps. A feed that was late and caught up was dated 15 s late for good. A paused recorder made its partner list groups twice.

**Cause.** A new run meant both that dates began anew and that the media broke, and was numbered by the clock. Gaps went by dates that had gone stale. A catch-up passed for a wrong clock, whose correction then hid it.

**Fix.** See [runs that are no break](../recording.md#time). A number that the channel leaves out, with no media missing, is no gap either. A recorder looks at what the store has before it takes a skip for a new count.

**Tests.** `TestDriftMakesNoGapRepeatOrWrongDate`, `TestAFeedThatIsLateAndCatchesUpKeepsItsGroupsAndDates`, `TestAPausedRecorderMakesItsPartnerRepeatNothing`, `TestRandomStoriesLoseNothingAndKeepTheSpecification`, in `internal/clients/record`.

**Cost, and what is left.** An outage is listed after 32 s, where it was 10. Up to 35 more runs a day at 0.1%.
