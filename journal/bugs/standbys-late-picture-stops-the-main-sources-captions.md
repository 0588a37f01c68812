# A standby's late picture stops the main source's captions

**Found by** an independent recorded check.

**How it shows.** Two Go publishers each send `video` and an event track `captions`, numbered alike. The main source is healthy, and trails by 100 ms. The standby's picture runs 5 s late, and its captions are on time. Watch both tracks at a third relay.
The picture comes from the main source with no skip, but all 76 captions that were judged were lost, and the track is `unavailable` (P4). With no skew about half are lost. With the standby's picture on time, none is.

**Cause.** An ingress dates an event by its arrival, less the lateness of its source's media, so the standby's captions are dated 5 s too old. `Edge.Born` (`core/dating`) gives every copy of a number the earliest date that any source has reported for it. The main source's fresh copy is then dropped as stale.

**Fix.** Only the lead's report can make another source's event older. See [the design](../events-follow-the-lead.md).

**Test.** `TestAStandbysLatePictureCostsNoneOfTheMainSourcesCaptions`, in `internal/core`.
