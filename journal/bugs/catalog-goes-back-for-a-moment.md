# A catalog goes back to an older version for a moment

**Found by** the check of the promises from outside. A tester who read the first fix found the cases of two paths and of a merge.

**How it showed.** When the supplier was lost, viewers got the older catalog of a source that was paused or out of reach, for 0.1 to 2 s.
So did a viewer who moved to an edge that was cut off, and one whose edge lost the faster of two paths to one source. A merged catalog went back when its newer part was lost.

**Cause.** An edge served the latest catalog of its best route. Sources number their catalogs independently, and a state track rests,
so it knew neither which of two was the older nor whether a source was still running.

**Fix.** The ingress supplies both facts. It dates a state group by its arrival, and reports on a state track that the source's media has gone silent.
A source with no continuous media is pinged instead, and is silent once it leaves a ping unanswered for 0.75 s. That works for stock publishers too: on QUIC the ping is an empty datagram, and on QMux draft 00 a WebSocket ping.

- A catalog that is older than any part of the one in force waits until its source is seen to have been running since, or supplies media.
- One connection's catalogs are served only in rising order, whichever path brings them.
- An edge starts on a silent source's catalog only if it has no newer one. If another source is lost, the track then counts as cut off.
- An edge that is cut off, or has no source, gives no state to a viewer who was already watching.

Three rules were tried first. Holding a catalog back only after the supplier had changed its own missed a change that came with a failover.
Holding it until its source supplied media did nothing where no media was watched, and put a sound standby's catalog after its first group.
Holding back an edge's first catalog from everybody left joiners with none while the last source's video was stalled.

**Tests.** `TestStateDoesNotGoBack*`, `TestAnEdgeDoesNotStartOnTheStateOfAPausedSource` and `TestARunningStandbysStateFollowsAtOnce` in `internal/core`;
`TestAMoverTakesNoStateFromARelayThatIsCutOff` and `TestAMoverTakesNoStateFromARelayThatHasNoSource` in `client`;
`TestASourceThatIsPausedLeavesAPingUnanswered` in `internal/session`. With real @moq/net publishers of a catalog alone, on both QMux drafts, a viewer kept the newer catalog while the standby was stopped.

**Cost.** A flag in `Progress`, in protocol version 4. A failover within 1.5 s of a change delays the standby's older catalog by the rest of that time.
The session of a source with state and no continuous media gets four pings a second. Over a round trip of 0.9 s a healthy source is called silent on and off, though its changes still come; at 0.6 s it is not. A browser may answer them for a page that it has frozen.
