# A changed PMT keeps its version when the output restarts

**Found by** a check of what the code assumes of other programs.

**How it showed.** The next programme had MP2 for AAC. A receiver that had stayed tuned took no new map, and had no sound.

**Cause.** Every run began at version 0, and the output keeps nothing between runs.

**Fix.** The map has version 0 for 0.3 s, and then another. No receiver can hold both, so each takes one of them. The second goes by the map's checksum, which also serves 30 in 31 of the receivers that miss those 0.3 s, as an SRT caller may.

GStreamer 1.22's `playbin` then had 19 s of sound in 20. Its `playbin3` takes the new map too, but keeps the old stream of a PID ("Stream already present"), and a fixed `gst-launch` pipeline links no new one.

**Tried for `playbin3`.** An opening map with the picture alone would have it drop the old sound. It then played no sound even at its first start. A PID for each codec would break the manual's fixed PIDs.

**Tests.** `TestAReceiverThatStaysTunedTakesTheMapOfAnOutputThatRestarts`. `TestPlaybin3HasTheSoundOfAnOutputThatRestarts` is expected to fail, where GStreamer is installed.
