# Cues for one picture are lost, with no fault

**Found by** independent tests of the core, of ingest and of the clients.

**How it showed.** One source sent three cues for one splice time each second. From 7 to 38 of 180 never came, always the first of their three.

**Cause.** Each group has its own stream and goroutine, so a later cue could reach the core first. The edge took a leap in the numbers for proof that nothing was missing, and the ingress took a number far below the highest for a repeat.

**Fix.** The ingress passes events on in the order in which their streams were opened, which needs nothing new from a publisher. The edge waits for an earlier event that it has seen begin. A cue that is overtaken all the same gets a raised number. See [the design](../events-follow-the-lead.md).

**Test.** `TestEventsReachTheCoreInTheOrderOfTheirStreams` in `session/source`. `TestACueWaitsForAnEarlierOneThatIsUnfinished` and `TestACueThatWasOvertakenForLongIsStillDelivered` in `core`.

**Cost.** On QUIC, an event waits for the first packet of any earlier stream that was lost, for 1 s at most. Each group takes the shard's lock once more.
