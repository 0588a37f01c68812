# A step in the timestamps, or a reconnect, loses or moves a cue

**Found by** an independent test of ingest, and an independent recorded check.

**How it showed.** A cue that was announced before a step came 5 s late, or never. So did one just after a step. A sender's reconnect lost an announced cue, and repeated an immediate one.

**Cause.** Waiting cues had the input's times, and got the shift that held when they were sent. They belonged to one connection.

**Fix.** A cue takes the shift of the picture that it followed, once that is written. The process keeps each sender's cues for 10 minutes. See [the design](../events-follow-the-lead.md).

**Test.** `TestACueKeepsItsPictureThroughAStep` and `TestCuesOutlastTheirSendersConnection` in `clients/grouping`.

**Cost.** None known.
