# Each change between stereo and 5.1 lost a group of sound

**Found by** an independent test of feeds.

**How it showed.** With no fault, both sources lost the 2 s in which the channels changed.

**Cause.** A group has one format, so the publisher aborted it.

**Fix.** The group ends at the change, and the next begins there, up to 1.25 s early with groups of 2 s. Those that follow are 5% long until they are back on the picture's boundaries. A group of one block is now known for a short one when the one before it is dated.

**Tried.** Three designs were reasoned through. A second header within the group needs every reader to change, and an HLS segment can't have one. Silence up to the boundary still loses the sound. One long group in place of many lasts up to 4 s, and goes stale. Groups that are 18% long would be back sooner, but an ingress takes three in a row for a wrong period.

**Tests.** `TestAChangeOfTheSoundsFormatLateInAGroupLosesNothing`, seeded, in `test/feeds`.

**Cost.** For up to 25 s, a receiver that has started since the change cuts the sound elsewhere, so a failover to it can skip a group of sound.

**What is left.** A change still loses its group if the next would begin earlier than that: in the first 0.75 s of 2, or soon after another change. With groups of over 3.25 s, every change does. [A longer lead silenced other sources](two-changes-of-sound-format-silence-the-next-source.md). `TestAChangeOfTheSoundsFormatEarlyInAGroupLosesNothing` is marked.
