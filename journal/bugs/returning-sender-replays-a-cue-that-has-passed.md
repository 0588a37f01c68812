# A sender that returns replays a cue whose picture has passed

**Found by** an independent recorded check.

**How it showed.** An SRT encoder announces a splice 3 s ahead, drops out 1 s later, and is back after 20 s. Viewers then get that cue, 21 s late and with a fresh age (P3). It may follow later cues. In a pair, a standby's ingest that had been paused did the same to a viewer who had not had the cue.

**Cause.** `CueMemory` keeps a sender's waiting cues for ten minutes. `cues.sendUpTo` (internal/clients/grouping) sends any that is up to ten minutes behind the pictures, and the library dates it by the media of that moment. This came with [the fix for lost cues](step-or-reconnect-loses-a-cue.md).

**Fix.** A cue that was waiting, and whose picture is over 2 s past, is left out with a warning. Its break is still restated for HLS.

**Test.** `TestACueWhosePicturePassedDuringAnOutageIsNotSentAsFresh` in `internal/clients/grouping`.

**Cost.** Library viewers of a lone source don't get that cue.
