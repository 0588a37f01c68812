# Events hide that the video is missing

**Found by** the sweep with events.

**How it showed.** A source refused its video and went on with captions. A joiner got neither pictures nor a signal for over 10 s (P4).

**Cause.** A track that has shown no period may be resting while another flows, and events counted as flowing.

**Fix.** They count only where no video or sound is watched.

**Test.** `TestEventsDoNotMakeMissingVideoPassForARest` in `check/sim`.
