# A relay says `ended` while a source is live at a relay that its file lacks

**Found by** an independent test of the relay's guards and the operator's tools.

**How it shows.** Add relay `y`, and give every relay but `c` the new file. The standby sends to `y`. Stop the main source for maintenance, once its relay shows no risk. Viewers at `c` get `ended`, "every source has finished" (P4), and `hitless watch` exits with 0, though it lists a relay that plays on. With today's file at `c`, or on dcde4000, they get the standby.

**Cause.** `Table.list` and `receiveWord` drop a shunned relay's sources and words, so they don't hold back the end. The runbook says only that such a source is not used. `unavailable` would let viewers move.

**Fix.** A source at a shunned relay holds back the end until it finishes, or that relay goes out of reach. Viewers get `unavailable`, and move.

**Cost.** A removed relay that is still linked somewhere can hold back `ended`. If an unlisted relay dies with its source, the relay that lacks it forgets the source, since that looks like a removal.

**Test.** `TestALiveSourceAtAnUnlistedRelayHoldsBackTheEnd`, in `internal/core/route`.
