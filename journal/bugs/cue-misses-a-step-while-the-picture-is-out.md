# A cue is misplaced by a step while the picture is out

**Found by** an independent test of the clients.

**How it shows.** The picture drops out for 9 s while the sound goes on. A cue is announced meanwhile, and then the timestamps step back by 20 s. The cue is delivered 20 s late, with that time. dcde4000 lost it.

**Cause.** `cues.follow` places a cue only as the lead track advances. This one waits for the picture, and is then given the shift from after the step.

**Open.** No fix has been tried. `TestACueKeepsItsPlaceThroughAStepWhileThePictureIsOut`, in `test/feeds`, is expected to fail.
