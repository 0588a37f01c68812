# A jump in a pause is dark for 22 s more, if MP4 comes a group at a time

**Found by** an independent test of the connectors.

**How it shows.** The documented MP4 pipeline is given `frag_keyframe` in place of `-frag_duration 1`. The feed pauses for 2 s, and returns 5 s or an hour ahead. Viewers lose 26 to 28 s. They lose 4 s with the pause alone, or with the documented options, and 2 s with the jump alone.

**Cause.** The shift takes out the pause as well as the jump (-7 s for a jump of 5 s), so the source is 2 s late until it is pardoned. `noteDue` carries a silence over only 0.5 s of samples, and the stretched one is at the end of its fragment.

**Fix.** It carries the silence over the whole fragment.

**Test.** `TestAJumpInAPauseLeavesAFeedOfWholeGroupsOnTime` in `internal/clients/grouping`.
