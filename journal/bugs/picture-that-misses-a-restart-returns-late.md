# A picture that is out across two restarts returns late, and out of step for good

**Found by** an independent test of the connectors.

**How it shows.** ffmpeg sends UDP from a fixed port to a pair. It restarts, and sends only sound for 8.5 s. It restarts again, with a picture. Viewers get no picture for 24 s more, and the sound is then 10.5 s out of step for good, at both sources. All is well if the second run has a picture, if there is only one restart, or if the third run's sound comes before its picture.

It did not happen at 62320af6 if the second run still listed its picture. It did if that run had `-vn`.

**Cause.** Each run counts from the same start. With the second run's shift, the third run's first picture lands just after the first run's last, so `steps.breaks` finds no step, though the sound is 10 s past there. The sound then takes a step of its own. Since 5bb0c244 a step stays open until the lead track has gone on (`wentOn`), so that shift is always on offer. Before, it was withdrawn after 3 s.

**Fix.** A picture that would land over 3 s behind the tracks that took an open step closes that step, and begins another.

**Test.** `TestAPictureThatMissesAWholeRunOfItsEncoderIsInStep` in `test/feeds`.

**Cost.** By the code, a feed whose picture really comes over 3 s behind its sound just after a step is put out of step by that much. Its groups would be too old anyway.
