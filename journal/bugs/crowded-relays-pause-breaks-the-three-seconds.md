# A crowded relay's pause or crash breaks the 3 s, at a fifth of its cores

**Found by** a tester of crowded relays.

**How it showed.** Three relays of one core had 3,000 thin viewers each. When one paused just after a delivery, 750 to 1,700 resumed late; when one crashed under QUIC, about 2,000.

**Cause.** A viewer then has 280 to 660 ms to move, in which a core takes 350 to 800 handshakes. Admission kept room for the movers' sends, and none for their handshakes.

**Fix.** A relay counts each viewer's handshake towards the relays that it would go to, and refuses newcomers at 0.5 s of one's cores (`room/exodus.go`). Only the viewer knows its list, so both libraries
now send `others=`, and relays tell each other their cores. A first patch divided by the neighbours that had viewers, or else by ten. That missed an idle twin and one over 15 ms away,
and capped a relay whose viewers have nowhere to go. Dividing by all neighbours would count ingresses that no viewer lists.

The pause then held in four runs of four, and so did the crash, with nobody frozen; the build before had 1,604 late. A first run of each had one or two false breaches of P4,
since the judge took a refused newcomer for admitted once it asked a relay that had stopped.

Three ways to make the move quicker lost on the same load: a question in mid-period, spares for all, and no rest between movers' handshakes.

**Test.** `TestARelayAdmitsOnlyAsManyAsCouldMoveInTime` and `TestTheReferenceDeploymentHasRoomToMove` in `internal/core/room`, `TestNewcomersAreRefusedOnceATwinCouldNotTakeThemInTime` in
`internal/session/viewer`, and `TestARelayLearnsWhereItsViewerWouldGo` in `client`, all in virtual time.

**Cost.** A pair admits 500 library viewers a core on TLS and 217 on QUIC, or [four times that with spares](a-pair-refuses-an-audience-that-it-once-carried.md). A relay learns up to 16 addresses of each viewer's list. One audience with a short list can close a relay to the Go library's other newcomers.

**Left open.** `TestARelayThatFilledWhileItsTwinWasDownCanMoveItsViewersWhenThatReturns` is expected to fail. Movers are let in past the limit, and so are newcomers while the only neighbour is down, since keeping room at it would leave them dark for nothing.
They are asked for spares, which bring the relay back under its limit unless it has more than spares allow. But none can be made before the twin is back, and viewers try it less and less often. A handshake's cost is a constant, so much slower cores need longer.

A full pair of one core each, with 2,600 thin viewers, shows it. One drained and returned, and the other paused 30 s later: 1,322 resumed late and none skipped. Before spares were counted, 1,269 did and 638 groups were skipped.
With the pause 140 s after the return, the movers had gone back and the run held. Each was run once.
