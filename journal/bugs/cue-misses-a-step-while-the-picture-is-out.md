# A cue is misplaced by a step while the picture is out

**Found by** an independent test of the clients.

**How it shows.** The picture drops out for 9 s while the sound goes on. A cue is announced meanwhile, and then the timestamps step back by 20 s. The cue is delivered 20 s late, with that time. dcde4000 lost it.

**Cause.** `cues.follow` placed a cue only as the lead track advanced. This one waited for the picture, and was then given the shift from after the step.

**Fix.** Once the picture has been out for 0.5 s, cues are placed and sent by a track that flows.

**Test.** `TestACueKeepsItsPlaceThroughAStepWhileThePictureIsOut`, in `test/feeds`.

**Cost.** None known.
