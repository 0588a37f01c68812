# An encoder that restarts behind the manual's pipeline darkens the channel

**Found by** an independent test of the clients.

**How it showed.** An encoder that feeds the `$AAC` pipeline is away for 4 s, and starts again with new timestamps. Viewers get no video for 31 s. Both sources of a pair go dark. With `hitless publish --input`, playback resumes with the encoder. dcde4000 does the same.

**Cause.** The publisher logs a shift with no pause in it, and is then late by the whole gap until the relay forgives that. ffmpeg holds the old run's last samples until the new run pushes them out. The silence then comes before those, and `steps` looks for one only just before the step.

**Fix.** A silence counts towards a step in the next 0.5 s of a track.

**Test.** `TestARestartBehindATranscoderCostsOnlyItsGap` in `test/feeds`.

**Cost.** A step that comes just after a stall is placed by an estimate. A transcoder that holds more than 0.5 s still hides the pause.
