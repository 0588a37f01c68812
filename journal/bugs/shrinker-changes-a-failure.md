# The simulator's shrinker turns one failure into another

**Found by** a review of the breaches that the documents admitted, and of the simulator's failing seeds.

**How it showed.** A shrunk seed had a source that sent 1.7 s of frames at a time, and the seed had none. Others gained a pair of sources that they never had.

**Cause.** The shrinker dropped any line. Without `frames` or `bitrate`, a batch or a link's rate means something else; without `sources`, a channel gets the default pair.

**Fix.** It keeps a channel's shape, and at least one of its sources.

**Test.** `TestShrinkKeepsAChannelsShapeAndSources`.

**Cost.** Shrunk scenarios are a few lines longer.
