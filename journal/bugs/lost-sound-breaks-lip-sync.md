# Sound that a feed loses puts players out of lip sync for good

**Found by** a tester with real encoders and players.

**How it showed.** A receiver lost 0.6 s of sound once. In hls.js the sound was 0.6 s ahead of the picture until the page was reloaded.

**Cause.** ffmpeg stretches a block over the hole, or leaves the hole. Chromium plays decoded sound end to end, whatever its times.

**Fix.** The publisher cuts a stretched block back to its decoded length, and fills the hole with silent frames (`grouping/sound.go`). It carries the remainder, so that
many small holes don't add up, and timestamps that come in bursts get no silence. A hole longer than a group, or in Opus of over two channels, aborts the groups
that it touches, which players handle as missing groups. In hls.js the sound then moved by 14 ms.

**Test.** `TestSoundKeepsItsPlaceWhenPlayedEndToEnd`, `TestSoundThatComesInBurstsDoesNotFallFurtherBehindAtEach` and `TestSoundWithAHoleThatCannotBeFilledIsDropped` in `internal/clients/grouping`.

**Cost.** After a long hole, sound returns at the next group boundary. A group with silence in it is whole to the mesh, so a standby that has the real sound is not asked.
Sound that is stamped as it arrives has a hole at each stall of its line, and then catches up. That hole is filled too, so such sound is late by the longest stall for a player that was there.

**What failed.** Remembering only 100 ms of catching up. Each stall then added silence: 4.3 s of it in 25 s, with a stall of 0.3 s each second.
