# Undeclared video that stalls on every source never gets a signal

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** Video stopped on both sources while the sound went on. A stock viewer had neither a group nor a signal for 28 s.

**Cause.** Any undeclared track was allowed to rest, and the simulator's judge excused that.

**Fix.** Video that has kept time does not rest. The catalog says what is video, or else the track's name.

**Test.** `TestOnlyVideoThatFallsSilentIsUnavailable` in `internal/core`.

**Cost.** Undeclared video that sends nothing for a still picture is `unavailable` after 6 s, until its next group.

**Tried.** Denying rest to every steady track of several frames hit muted commentary, and captions that are shown and then cleared.
