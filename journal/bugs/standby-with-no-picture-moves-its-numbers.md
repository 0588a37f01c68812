# A standby whose picture had stopped moved its numbers up

**Found by** an independent test of feeds.

**How it showed.** An unlocked standby's picture stopped, and its sound went on. After two minutes or more it moved its times up by a group. When the main source died, the sound was unavailable.

**Cause.** It compares its clock with its partner's by its picture's times. Those stood still, and 0.5% of the outage was put down to a slow clock.

**Fix.** It makes no comparison while its picture is out.

**Test.** `TestTheSoundOfAnUnlockedStandbyWhosePictureHasLongStoppedStandsIn`, in `test/feeds`.

**What is left.** Such a standby doesn't follow real drift until its picture is back.
