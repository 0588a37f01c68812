# A late group puts MPEG-TS out out of step

**Found by** an independent test of real feeds.

**How it showed.** With sound that trails its picture by 0.8 s, a group that was late but within its budget left the two 0.8 s apart for some seconds, and stopped the picture.

**Cause.** The first group of any track set the delay, so trailing sound had less than the budget. The step that it then forced reached each track at another group.

**Fix.** The programme begins once every track has had a group, or the first can wait no longer, with a delay that gives each the budget. Sound that is late all the same loses its first blocks, and only a second late group in a row makes a step.

**Cost.** Sound that trails by over 0.35 s adds the rest to the delay. The first datagram can leave up to a budget later, though no picture does.

**Test.** `TestSoundThatTrailsItsPictureHasTheWholeBudget` and `TestSoundThatIsLateForOnceStaysInStep`.
