# AAC at 96 kHz from MP4 has no sound in the player

**Found by** an independent test of the clients.

**How it showed.** The player said `unsupported`. The same sound from MPEG-TS played.

**Cause.** It took the rate from the sample entry, whose 16 bits can't hold 88.2 or 96 kHz. ffmpeg writes 0.

**Fix.** Those two rates come from the codec's own configuration.

**Test.** "a group's own header gives the format of sine=r=96000", in `web/test/media.test.ts`.
