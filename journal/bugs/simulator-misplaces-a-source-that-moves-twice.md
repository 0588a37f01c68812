# The simulator misplaces a source whose move begins as another ends

**Found by** a sweep of the simulator. No relay was at fault.

**How it showed.** The judge demanded groups from a source that it took to be at a working relay. The simulated source was at one that had been cut off.

**Cause.** Events at one time run in the order of the file. The end of the earlier move came last, and sent the source home.

**Fix.** The end of a move leaves the source where it is if another move begins at that moment. Doing so for any move in force was wrong: the judge sends the source home at the end of a move within another.

**Test.** The saved scenarios `move-begins-as-another-ends` and `move-within-another`.

**Cost.** None.
