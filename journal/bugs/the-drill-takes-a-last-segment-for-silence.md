# The drill takes a player's last segment for silence

**Found by** CI, where `TestDrillSteersHLSViewersFromARelayThatCrashes` failed once under the race detector.

**How it showed.** One Shaka "skipped" the sound of the run's last group. It had fetched a segment every 2 s, at 36.00 and 38.02 s, and the run ended at 40.

**Cause.** Deliveries after a stay's end are not recorded, but the playhead's turns were, until the player had stopped. A turn with no delivery counts as played with silence.

**Fix.** It counts so only if it came within the stay.

**Test.** A case of `TestPlantedHarmToAnHLSViewerIsCaught`. The planted silence beside it is still caught.

**Cost.** None.
