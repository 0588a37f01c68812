# A relay's pause shifts the numbers of a receiver that restarts elsewhere

**Found by** an independent recorded check.

**How it shows.** A relay that carries nothing pauses for 6 s. A lone `hitless ingest` at another relay stops 0.4 s into that, and starts 10 s later on the same feed. It shifts its timestamps back by about 5 s, so its numbers are three lower than the feed's. docs/numbering.md says that they keep to the clock.
In one larger run the sound was then `unavailable` for 50 s, while the picture played. That did not repeat.

**Cause.** The source's last word waits in the paused relay's socket, so its health record seems that much younger there. When the link opens again, `Table.receiveWord` lets that copy replace the ingress's own, as the later one.

**Fix.** Dates only err towards later, so of two copies of one record the earlier date stands. The record in an ingress's finish or loss outranks those in its earlier words, whatever their dates (`Table.hasBetterHealth`).

**Test.** `TestARelayThatWakesDoesNotMakeALastRecordYounger` in `internal/core/route`.

**Cost.** None.
