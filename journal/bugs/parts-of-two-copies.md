# A player of parts that changes relay can join two copies of a group

This is fixed where a relay can know of it, and otherwise open. **Found by** a model of two edges that played different sources.

**How it shows.** Shaka has the first parts of a group from one relay, which then dies. It takes the rest from a neighbour that has the group from the other source, as in 6 of 8 such runs. The picture is likely to be damaged until the next keyframe. hls.js begins the group again, but both players mix copies behind a balancer that takes turns between such relays.

**Cause.** Each edge splices for itself, and a request does not say which parts its player has. A part's URL names its copy, but the player takes the next URL from the new relay's playlist.

**Why no relay can prevent it.** Shaka's first request at the new relay has the index's URL and the number of a part, and its browser keeps no cookie or tag across relays. Nor does a relay know which copy a dead neighbour had. To refuse every mover the rest of its group would freeze them all, for the few whose relays differed.

**Ways to name the copy.** These were reasoned through, and none was built.

| Option | Why it fails |
|---|---|
| In the part's URL | It is there, and a relay with another copy refuses it. But that guards only a request in flight: the next URL comes from the new relay's playlist. |
| In the playlist's URL | That is fixed in the index, before the group exists. A redirect changes only its own pathway's. |
| In a steering manifest's parameters, fetched each second | It would name the last group's source, and be wrong at a failover, which is when relays differ. |
| Only the first source's copy has parts | That is safe, but a standby's 2 s segments then come whole, and the model's players froze on those with this hold-back. |
| A new connection's later part is sent with all before it | A balancer hides the connection. Every mover would append over what it is playing, for the few whose relays differed. |

**Fix, where a relay has cause to doubt.** Every sighting on real processes was a relay's own restart, or a crash that took the source with it. A relay knows of both. It lists no parts of a group that was whole before it started, nor of another source's that was whole before the last source was lost, if it began to serve the track after that. hls.js then takes the group whole, and Shaka does so or goes on to the next.

A later part of the other copy gets an empty answer there. With 404 Shaka barred the neighbour as well, and stopped for good in one of three crashes of its relay and source. In 15 crashes since, at all phases, neither player stopped, and Shaka skipped 1 s once.
`TestAPlayerOfPartsIsNotOfferedTheRestOfAnotherCopy` in `test/feeds` has both cases.

**What avoids the rest.** Relays agree except around a failover or a cut. Groups of 0.5 s have one part, and whole segments have none.

**Test.** `TestAPlayerThatChangesRelayWithinAGroupGetsOneCopy` in `internal/session/hls` is expected to fail.
