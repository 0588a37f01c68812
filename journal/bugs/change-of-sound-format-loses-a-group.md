# Each change between stereo and 5.1 lost a group of sound

**Found by** an independent test of feeds.

**How it showed.** With no fault, both sources lost the 2 s in which the channels changed.

**Cause.** A group has one format, so the publisher aborted it.

**Fix.** The group ends at the change, and the next begins there, up to a group early. Those that follow are 5% long until they are back on the picture's boundaries. A group of one block is now known for a short one when the one before it is dated.

**Tried.** Three designs were reasoned through. A second header within the group needs every reader to change, and an HLS segment can't have one. Silence up to the boundary still loses the sound. One long group in place of many lasts up to 4 s, and goes stale. Groups that are 18% long would be back sooner, but an ingress takes three in a row for a wrong period.

**Tests.** `TestAChangeOfTheSoundsFormatLateInAGroupLosesNothing` and its twin for early changes, seeded, in `test/feeds`.

**Cost.** For up to 40 s, a receiver that has started since the change cuts the sound elsewhere, so a failover to it can skip a group of sound.

**HLS.** A relay filled the short group with silence up to its picture's end, so it overlapped the next by up to 1.1 s. An independent test found that. A hitless publisher's groups are no longer padded there, since it fills its own holes. The test is `TestHLSHasNoSoundTwiceAtAChangeOfItsFormat`.

**What is left.** A change still loses its group if it follows another within 40 s, and the two leads add up to more than a group. [A longer lead silenced other sources](two-changes-of-sound-format-silence-the-next-source.md). `TestAChangeOfTheSoundsFormatSoonAfterAnotherLosesNothing` is marked.

**What got worse.** A failover in those 40 s, to a source that cuts on the grid, leaves a hole in HLS's sound as long as the lead. That was at most 1.25 s, and is now up to a group: hls.js skips it, and Shaka freezes for about as long. Silence can't join the next segment, which would pass the target duration, and the last one is listed already. The old cap would bring back a sure loss to avoid one that needs a failover too. `TestHLSHasNoHoleInItsSoundAtAFailoverAfterAChangeOfFormat` is marked.
