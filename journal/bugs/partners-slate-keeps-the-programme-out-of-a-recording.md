# A partner's slate keeps the programme out of a recording

**Found by** an independent test of the recorder.

**How it showed.** A channel with `encoders: separate` had two recorders, and one's relay was cut off and showed the slate. Once the other had restarted, it saved nothing of the programme for as long as that lasted.

**Cause.** [A recorder leaves each number to a partner that saved another copy of the last](two-recorders-repeat-pictures.md). It took the slate for the other encoder.

**Fix.** A slate's copy is no rival.

**Test.** `TestAPartnersSlateKeepsNoSeparateEncodersProgrammeOut`, in `internal/clients/record`.

**What is left.** A programme's copy that is saved over 1 s after the slate's is [kept but not listed](late-copy-replaces-a-recorded-segment.md).
