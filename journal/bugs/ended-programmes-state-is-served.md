# An ended programme's state is served in the next

**Found by** an independent test of the core.

**How it showed.** A newcomer to the second programme got the first one's final score.

**Cause.** The track kept its group at `ended`, and flowed again as soon as a source connected.

**Fix.** The group is dropped when the track stops being ended. Dropping it at the end would lose the last state for slow viewers. See [the design](../events-follow-the-lead.md).

**Test.** `TestStateIsDroppedWhenItsChannelStartsAgain` in `session/fanout`, and `TestStateDoesNotOutliveItsProgramme` in `core`.

**Cost.** None known.
