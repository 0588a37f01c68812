# The slate's sound went with the last live picture

**Found by** an independent check as an operator, in about one outage of three.

**Cause.** Sound trails its picture in most feeds, by up to 0.7 s in ffmpeg's MPEG-TS. If an outage began between the ends of their groups, the picture was whole and the sound was not, so the slate supplied that.

**Fix.** If only the feed has stopped, the publisher has most of that sound. It used to fill the rest with silence after 1.3 s, when the slate had taken its place. With a slate it now does so after 0.75 s.
If the publisher has died, nobody has that sound whole. The slate then gives silence for any group that was all but over when it was asked for, so its own sound can begin a group after its picture.

To hold each picture until its sound is whole was reasoned through and dropped. It delays every group, and throws away a live one.

AC-3, E-AC-3, MP2 and MP3 had no silent frame, so they still got the slate's sound. The slate now makes one from the header of each block that it replaces.

**Tests.** `TestTheSlatesSoundNeverGoesWithALivePicture` in `test/feeds`, and `TestAGroupThatViewersMayHaveHadLiveIsSilentInEveryCodec` in `internal/clients/slate`, in which ffmpeg decodes 14 formats and checks their checksums.

**What is left.** A dead publisher's last picture still gets the slate's sound if the slate was running already, as it is for some 10 s after a hiccup. That sound has been sent before the death.
The edge could refuse it, but players stop at a hole in their sound, and an edge builds no media. `TestTheSoundOfASlateThatIsRunningNeverGoesWithALivePicture` is marked.
