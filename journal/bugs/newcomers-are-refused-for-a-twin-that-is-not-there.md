# Viewers are refused for the sake of a twin that is not there

**Found by** a tester of upgrades, and a second reader who gave `TestCrowds` its two cores back.

**How it showed.** Both relays crashed under 1,200 viewers, and one returned. It kept [room to move](crowded-relays-pause-breaks-the-three-seconds.md) at the dead one, and refused some who had been watching until the run ended: 400 breaches of P2.
Likewise a relay of one core that started while its twin was down let in 218 of 240 viewers on QUIC, at 5% of that core.

**Cause.** A relay keeps room at each address that its viewers list, unless it has heard that neighbour fall silent. It cannot for a twin that has not been up in its life, or is over 15 ms away.
Nor can it if viewers know the twin by another address than its own, as with `public-cert` and no `public-address`.

**Fix.** Both libraries leave out of `others=` the relays that they have found dead, and not heard from since. The scenario then held in one run, and so did a crowded relay's pause, with as many admitted as before.

**Test.** `TestAViewerAsksForNoRoomAtARelayThatItFoundDead` in `client`, the move in `web/test/driver.test.ts`, and `TestCrowds/all-crash-one-returns`.

**Cost.** Such a viewer is not counted towards that relay once it returns, so a relay that has taken movers can admit newcomers on top of them.

**Left open.** Viewers who have not tried the dead twin still count, and once they reach the limit every newcomer is refused. A second name for the relay itself counts as a twin too.
Viewers would have to keep their relay informed, which changes the protocol. `TestARelayKeepsNoRoomToMoveAtADeadTwinThatNobodyHasTried` in `client` is expected to fail.
