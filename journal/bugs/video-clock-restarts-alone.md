# When the video's clock restarts alone, the sound stays apart from the picture

**Found by** an independent test of outside formats.

**How it showed.** An RTMP sender's video came back from 0 while its sound went on. The sound was then stamped 14 s after its picture.

**Cause.** After 3 s every track was given the picture's shift.

**Fix.** A track that flowed evenly through the step keeps its place. The picture's shift is then not rounded.

**Test.** `TestSoundStaysWithAPictureWhoseClockRestartsAlone` in `internal/clients/grouping`.
