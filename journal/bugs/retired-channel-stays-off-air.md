# A retired channel stays off the air for an hour

**Found by** an independent test that ran a secured station from the manual.

**How it showed.** A channel that came through an ingest, and that the line-up matched by a pattern, raised the critical alert for an hour after the runbook's
steps.

**Cause.** An encoder's hang-up is a failure unless its connection began with `finish`, so the only clean end was to reconnect it first. The runbook said
neither that, nor to stop the recorder and the slate.

**Fix.** A connected encoder takes up its stream key's `finish`, as it does its token, and the runbook's row has the steps. Removing a key still says nothing of
the programme, since a leaked one is removed too, and a false `ended` is worse than none. A channel whose encoder has already hung up still keeps the alarm for
the hour.

**Test.** `TestTheRunbookRetiresAChannelWhoseEncoderIsConnected` in test/e2e.
