# Sound that the standby lacks stays silent after the main source returns

**Found by** rerunning the case of [the default sound](default-sound-is-another-language.md) on real processes. It was never released.

**How it showed.** An HLS player asked the main source's relay for `audio` while that source was down. After it returned, no viewer of that relay got the track.

**Cause.** The standby's ingress took the name that its catalog lacked for a track of events, and the edge believed it. It then served the main source's old groups as events, before any report had given their timescale. The track's timescale was fixed at 0.

**Fix.** An edge ignores that word for pictures or sound of which the source has sent nothing. A timescale is never fixed before it is known.

**Test.** `TestSoundThatTheStandbyLacksDoesNotPassForEvents` in `internal/core`.
