# An older viewer gets a cue twice when the channel ends

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** A channel finishes cleanly, with two cues in its last 4 s. A Go viewer of dcde4000 gets `ended` on `scte35`, then `renumbered`, the earlier cue again, and `ended`. That breaks P1. At a relay of dcde4000 it gets only `ended`.

**Cause.** After a signal that library subscribes again with no start, and takes a much lower number for a new count. `Turn.joinAt` (internal/session/cursor) now sends every fresh cue, where it sent the newest.

**Test.** `TestARequestJustAfterTheEndGetsNoEarlierCue`, in `internal/session/fanout`, is expected to fail.
