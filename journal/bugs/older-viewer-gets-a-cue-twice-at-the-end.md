# An older viewer gets a cue twice when the channel ends

**Found by** an independent test of the operator's tools.

**How it showed.** A channel finishes cleanly, with two cues in its last 4 s. A Go viewer of dcde4000 gets `ended` on `scte35`, then `renumbered`, the earlier cue again, and `ended`. That breaks P1. At a relay of dcde4000 it gets only `ended`.

**Cause.** After a signal that library subscribes again with no start, and takes a much lower number for a new count. `Turn.joinAt` (internal/session/cursor) now sends every fresh cue, where it sent the newest.

**Fix.** Once the track has ended, a request with no start gets only the newest cue.

**Test.** `TestARequestJustAfterTheEndGetsNoEarlierCue`, in `internal/session/fanout`.

**Cost.** A viewer who first joins in the seconds after the end gets the last pictures with only the last cue.
