# `hitless watch --track` writes text into its pipe if a named track is missing at the start

**Found by** a tester of the clients.

**How it showed.** Only a standby without the second language was on the air. `hitless watch --track video --track audio1 tv >seen.mp4` wrote lines, also once the main source was back.

**Cause.** A track that the catalog did not list counted as one that is not CMAF, and the output is chosen once.

**Fix.** It warns, and waits for a catalog that lists the track. A group that is no MP4, as of captions, still makes it write lines.

**Test.** `TestWatchWritesNoTextWhileANamedTrackIsMissing`.

**Cost.** The other tracks are not written meanwhile, since an MP4 cannot gain a track. Lines for an unlisted track begin 1 s after its first group.
