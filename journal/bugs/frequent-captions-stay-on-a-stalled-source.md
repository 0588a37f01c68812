# Frequent captions stay on a source that has stalled

**Found by** an independent recorded check.

**How it shows.** Two Go publishers each send `video` and an event track `captions`, with a caption every 0.5 s, numbered alike. The standby trails by 100 ms. Watch both tracks at a third relay, and stall or pause the main source, so that it stays connected.
The picture fails over with no skip. No further caption comes for as long as the stall lasts, though the standby sends them all, and the track is `unavailable` after 7 s (P2, P4). If the main source is killed, none is lost.

**Cause.** For an event track, only `Splicer.byRivals` (`core/splice/forecast.go`) can find the active route late. It counts from `finishedAt`, which with no period is when the rival finished its *latest* group, not the one that is owed. So each new caption puts the deadline off again, by the skew (650 ms until it is learnt) and 220 ms. Captions a second apart do fail over.
An edge that was on the standby was also seen to fail back to the main source 2 s after that had paused, and then to stick there.

**Fix.** Every route carries events, and they follow the source of the pictures. See [the design](../events-follow-the-lead.md).

**Test.** `TestFrequentCaptionsLeaveASourceThatHasStalled`, in `internal/core`.
