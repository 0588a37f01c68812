# The picture oscillates between sources when only the standby has captions

**Found by** an independent recorded check.

**How it shows.** Two healthy Go publishers send `video`. Only the standby also has `captions`, which come once a second for 11 s in every 22. One viewer watches the picture, and another the captions at the same relay.
With no fault, the picture changed source five times in 75 s, twice for each burst of speech (P5). With captions at both sources it never changed. The same happens when viewers come and go on a rendition that only the standby has.
publishing.md asks for the same tracks at both, but says that a standby which doesn't match is played as a last resort.

**Cause.** `Splicer.preferred` (`core/splice/failback.go`) complains of a source that has never had the track as of one that fails on it, so the other tracks leave it. It does that only just after a delivery, so the complaint lapses in each rest, and they go back. Both moves count as failbacks, so no hold grows.

**Fix.** A track of events has no say in where the others come from. Nor has a rendition that a source has never had, while that source supplies another of its kind. One with no sound at all is still left. See [the design](../events-follow-the-lead.md).

**Test.** `TestCaptionsThatOnlyTheStandbyHasDoNotMoveThePictureToAndFro` and `TestARenditionThatOnlyTheStandbyHasDoesNotMoveTheOthers`, in `internal/core`.
