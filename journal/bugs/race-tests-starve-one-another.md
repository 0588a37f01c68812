# The end-to-end tests starve one another under the race detector

**Found by** a run of CI on an otherwise idle machine, at d1b69410. An earlier run on a busy one had failed alike.

**How it showed.** Fourteen tests failed together. The drills among them were void, with their own timers up to 1.8 s late, and no race was reported. The same tests had passed without the detector.

**Cause,** inferred from those timers and a load average of 94 on 32 cores. Up to 31 meshes started at once, with relays that the detector slows tenfold.

**Fix.** `scripts/test` runs one for every three cores. No test changed.

**Test.** None: it shows only now and then.

**Cost.** That stage can take longer.
