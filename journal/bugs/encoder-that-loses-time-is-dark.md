# An encoder whose timestamps lose a few seconds over a restart is dark for 28 s more

**Found by** an independent test of ingest.

**How it showed.** It was away for 14 s, and its timestamps had gone on by 10 s. Every group was 4 s late, from a new sender or on the same port.

**Cause.** Any first timestamp after the last one, and within 30 s of the clock, was taken for the same feed.

**Fix.** A feed whose times skipped, and that is over 0.75 s behind, is put on the clock once it keeps pace. One that resumes where it stopped stays late. The ingress states where that was, since the time at which a record ends can be 8 s out.

**Test.** `TestAnEncoderWhoseTimesLostTimeInARestartIsLive` and `TestAnEncoderThatResumesWhereItStoppedIsLate` in `test/feeds`.

**Cost.** A sender that reconnects and resumes where it stopped used to pass for live by accident, if it had been silent for a while. It is now dark for 20 s, like any late source.
