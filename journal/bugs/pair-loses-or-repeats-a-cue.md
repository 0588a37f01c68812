# A pair loses or repeats a cue that its sources saw differently

**Found by** independent tests of the core, of ingest and of the clients, and an independent recorded check.

**How it showed.** A standby that missed one of two cues gave viewers the second twice. An immediate cue came twice if the receivers first saw different repeats, or had different shifts. A cue that only the standby had was lost if another followed within 1 s.

**Cause.** A source numbers a cue by what it has seen, and edges compared only numbers. A standby's cue had to be fetched.

**Fix.** Every route carries events. Edges and libraries know a cue by what it says and its splice time, and raise its number if need be. See [the design](../events-follow-the-lead.md).

**Test.** `TestEachCueComesOnceWhicheverSourceMissedOne` in `core`, and `TestCuesComeOnceThoughTheNextRelayNumbersThemDifferently` in `policy/move`.

**Cost.** Events cross the mesh two or three times. A cue that the lead lacks can come after a later one.
