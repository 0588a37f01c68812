# A pair of relays refuses an audience that it once carried

**Found by** a second reader of the tests that were changed for the [room to move](crowded-relays-pause-breaks-the-three-seconds.md).

**How it showed.** `bench/pinned-drill 2 scenarios/fanout/dead-neighbour.yaml` breached P4: 1,750 of 3,750 newcomers were refused by two relays of two cores. Seven scenarios of `TestCrowds` failed in the same way.

**Cause.** The room to move counted a handshake for every viewer, even one that held a spare connection and needed none. The relay could not know which did.

**Fix.** Both libraries tell their relay when they have a spare, in the priority of their question for the clock, which older relays ignore. Such a viewer counts as a quarter of a handshake.
A relay that is short of room to move asks just enough viewers for one (`NeedsSpare` in `room/exodus.go`), and a newcomer makes it within 0.25 s. Asking everybody would bring back
[the collapse](../site.md#the-collapse) at the reference deployment's density, where nobody is asked now.

One run each, with thin viewers on relays of one core, filled to the new limit. The fault came just after a delivery, and other cores of the machine were busy:

| Relays | Fault | Viewers of the failed relay | Longest gap | Froze |
|---|---|---|---|---|
| Three in a site, 36% on QUIC | Pause | 2,692 | 2.49 s | 0 |
| A pair too far apart for an alarm, on TLS | Pause | 2,000 | 2.53 s | 0 |
| The same on QUIC | Crash | 870 | 2.51 s | 0 |

`dead-neighbour` admitted all 3,750 and held. An earlier run admitted them too, but was void. Each of the seven scenarios passed on two cores, `second-crowd-at-once` after a void run.

**Test.** `TestARelayAsksForJustTheSparesThatItsRoomToMoveNeeds` in `internal/core/room`, `TestARelayAdmitsMoreViewersThanCouldShakeHandsInTimeByAskingForSpares` and
`TestARelayCountsAHandshakeAgainWhenItsViewersSpareIsPutOut` in `client`, and the standing in `web/test/driver.test.ts`.

**Cost.** One of a pair asks for spares from 250 viewers a core, and a rush of newcomers costs two handshakes each. A spare is the viewer's own word.
Viewers with `NoSpare`, or whose twin has no room for spares, still have the lower limit. The [lower limit for the cores](full-core-that-slows-breaks-the-promises.md) stays.
