# A group that was lost while it waited keeps a track from ending

**Found by** the simulator, once it demanded `ended` after every run: 8 of 3,600 seeds.

**How it showed.** An edge was paused while the last source finished. The catalog ended, and the video was `unavailable` for ever.

**Cause.** A track does not end while a later group waits for an earlier one. Only a delivery cleared the note of that wait, and the later group had grown stale, or gone with its route.

**Fix.** The wait counts only while some route still offers a group.

**Test.** `TestAGroupThatIsLostWhileItWaitsDoesNotHoldBackTheEnd` in `internal/core`.

**Cost.** None.
