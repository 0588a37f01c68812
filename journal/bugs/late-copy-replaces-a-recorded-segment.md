# A late recorder's copy replaces a listed segment

**Found by** [the recorded check](../recorded-check.md), in seed 98102.

**How it showed.** Two recorders shared a folder, at edges that played different sources. One was paused for 6 s, and then saved a group that the other had listed. Both playlists changed that segment's URL to the new copy, which RFC 8216 section 6.2.1 forbids.

**Cause.** Of a group's copies, the one whose name sorted first was listed.

**Fix.** The one that was saved first is, by the store's own clock.

**Test.** `TestALateCopyReplacesNoListedSegment`, in `internal/clients/record`.

**What is left.** A real copy still replaces a slate's, and a whole one a copy that is a quarter of a second shorter. S3 dates objects to the second, so within one the names decide. A recorder that restarts saves its last group again, which makes that copy the later.
