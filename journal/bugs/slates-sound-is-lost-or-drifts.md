# A slate's sound was lost, or drifted from its picture

**Found by** a test that followed reports from the field.

**QuickTime.** A plain `.mov` with AAC was silent, and the log blamed its `esds` box. QuickTime's sound entries of versions 1 and 2 are longer than MP4's, and keep that box inside `wave`. They are now read, and passed on as MP4's. Test: `TestQuickTimeSoundIsReadAsMP4sIs`.

**Drift.** With keyframes 1.92 s apart, each interval was stretched to a group of 2 s and the sound was not, so it was 1.5 s ahead after 40 s. Each group's sound now begins within 60 ms of its picture's time in the file, which also keeps a sound that starts late in its place. That takes small jumps, of which the log warns, with the cure. Test: `TestSoundKeepsInStepWithItsPicture`.
