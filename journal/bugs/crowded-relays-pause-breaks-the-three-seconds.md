# A crowded relay's pause or crash breaks the 3 s, at a fifth of its cores

**Found by** a tester of crowded relays.

**Partly open.** [Successors](../successors.md) have replaced the fix below, and its tests. A crowd that has not parked still moves late, and is no longer refused for that.

**How it showed.** Three relays of one core had 3,000 thin viewers each. When one paused just after a delivery, 750 to 1,700 resumed late; when one crashed under QUIC, about 2,000.

**Cause.** A viewer then has 280 to 660 ms to move, in which a core takes 350 to 800 handshakes. Admission kept room for the movers' sends, and none for their handshakes.

**Fix.** A relay counts each viewer's handshake towards the relays that it would go to, and refuses newcomers at 0.5 s of one's cores (`room/exodus.go`). Only the viewer knows its list, so both libraries
now send `others=`, and relays tell each other their cores. A first patch divided by the neighbours that had viewers, or else by ten. That missed an idle twin and one over 15 ms away,
and capped a relay whose viewers have nowhere to go. Dividing by all neighbours would count ingresses that no viewer lists.

The pause then held in four runs of four, and so did the crash, with nobody frozen; the build before had 1,604 late. A second tester ran both again with spares counted, and a pair at its limit of 2,000 a core on TLS (paused) and 870 on QUIC (killed): each held in three runs of three, with nobody frozen and no gap over 2,774 ms.
A first run of each of the former had one or two false breaches of P4,
since the judge took a refused newcomer for admitted once it asked a relay that had stopped.

Three ways to make the move quicker lost on the same load: a question in mid-period, spares for all, and no rest between movers' handshakes.

**Test.** `TestARelayAdmitsOnlyAsManyAsCouldMoveInTime` and `TestTheReferenceDeploymentHasRoomToMove` in `internal/core/room`, `TestNewcomersAreRefusedOnceATwinCouldNotTakeThemInTime` in
`internal/session/admit`, and `TestARelayLearnsWhereItsViewerWouldGo` in `client`, all in virtual time.

**Cost.** A pair admits 500 library viewers a core on TLS and 217 on QUIC, or [four times that with spares](a-pair-refuses-an-audience-that-it-once-carried.md). A relay learns up to 16 addresses of each viewer's list. One audience with a short list can close a relay to the Go library's other newcomers.

**Left open: no fix is possible.** `TestARelayThatFilledWhileItsTwinWasDownCanMoveItsViewersWhenThatReturns` is expected to fail. Movers are let in past the limit, and so are newcomers while the only neighbour is down, since keeping room at it would leave them dark for nothing.
They are asked for spares, which bring the relay back under its limit unless it has more than spares allow. But none can be made before the twin is back, and then their handshakes take the same time as those of a move: 2 s of each core for a relay at its limit.
So a window remains, unless the survivor of a pair refuses viewers whom it could serve. Viewers once tried an absent twin less and less often, which kept it open for up to 6 minutes.
They now try within 35 s, and wait longer only after a refusal (`TestAViewerHasASpareSoonAfterATwinThatWasLongAwayReturns`, in `internal/policy/move`). That costs the absent relay's address one dial for each viewer in about 14 s.
In one drill 1,400 viewers filled a core while a far twin was down for 110 s. They dialled it 100 times a second, had their spares within 24 s of its return, and skipped nothing when their relay paused. A handshake's cost is a constant, so much slower cores need longer.

A full pair of one core each, with 2,600 thin viewers, shows it. One drained and returned, and the other paused 30 s later: 1,322 resumed late and none skipped. Before spares were counted, 1,269 did and 638 groups were skipped.
With the pause 140 s after the return, the movers had gone back and the run held. Each was run once.

## The cap, tried again

`TestACrowdWithoutSparesMovesInTime` has three crowds, on cores at a hundredth of their speed. Each cell is one run: breaches of P2, and viewers who skipped.

| | 60 who want no spare | 60 who have just moved | 120, when half the site pauses |
|---|---|---|---|
| Before | 30, 23 | 23, 18 | 2, 8 |
| Newcomers are refused at five viewers without a spare, which is 500 a core | 0, 2; only 10 are admitted | 21, 16 | 0, 6 |
| Libraries are told of a crowd a hundred times as large | 17, 17 | 16, 10 | 0, 3 |
| [A handshake that ends late is kept](a-queued-handshake-is-thrown-away-as-it-ends.md) | 29, 23 | 24, 18 | 0, 2 |

Only the last was kept. Under default settings the cap changes little: those who lack a spare are movers, who can't be refused, or have just lost theirs.
It helps an audience that turns spares off, by refusing five in six. A viewer that lists one relay asks in the same way, and would be refused for nothing.

## Half a site, tried again

When two relays of four pause, a third of their viewers have parked at the other one, and need a handshake. In three seeds of that crowd 15, 9 and 7 of 120 skipped, all from the paused relays, and none breached P2.
Dialling three relays in the first wave, not one, gave 16, 9 and 8. Giving movers' handshakes half of the cores while groups are late, not a sixteenth, changed nothing. Neither was kept.
