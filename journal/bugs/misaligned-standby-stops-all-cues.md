# A misaligned standby's cue stops all later ones

**Found by** an independent test of the core.

**How it showed.** The standby had another feed, 90 s ahead. Its one cue was delivered, and then none of the main source's, with no signal.

**Cause.** No source was ever misaligned on a track of events, and the video's verdict was not shared.

**Fix.** Events take the verdict of the watched video. Where nobody watches that, each report of events has the beat of its source's media, and the edge compares those. See [the design](../events-follow-the-lead.md).

**Test.** `TestAMisalignedStandbysCuesAreNotUsed` in `core`.

**Cost.** A field in mesh protocol 6. Across a relay of version 5, the verdict needs a viewer of the video at that edge.

**It came back in part.** Once a newcomer took its partner's count, such a standby was no longer misaligned, and its own cue was played over the main source's picture. A source's cues are now left out while it states another shift than the picture's (`TestTheCuesOfAStandbyWithAnotherFeedAreNotPlayed`, in `test/feeds`). Where nobody watches the picture, each source's beat states its shift (`TestTheCuesOfAStandbyWithAnotherFeedAreNotPlayedWhereNobodyWatchesTheVideo`).
