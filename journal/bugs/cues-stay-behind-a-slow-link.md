# Cues stay behind a slow link that their pictures have left

**Found by** the crowded sweep with events, at seeds 8200293, 8201400 and 8205105.

**How it showed.** A link fell to 1 kbit/s, and the pictures came by a detour. Cues that only their source had were lost.

**Cause.** There were three. A track of events sought a detour only if no source's route ran, and the standby's did. A cue that had begun to come by the slow path held up the later ones from any other. And a detour's events counted as a second copy, which a full link sends last.

**Fix.** Events and state keep a route along the pictures' path, and events prefer it (`followPath` in `core/splice`). They make no search of their own while the pictures make one. An unfinished copy holds nothing up once another path has brought it whole.

**Test.** `TestCuesFollowTheirPicturesRoundASlowLink` in `internal/check/sim`.

**Cost.** One more copy of each event while the pictures are on a detour.
