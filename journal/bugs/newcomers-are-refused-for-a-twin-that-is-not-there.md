# Viewers are refused for the sake of a twin that is not there

**Found by** a tester of upgrades, and a second reader who gave `TestCrowds` its two cores back.

**Partly open.**

**How it showed.** Both relays crashed under 1,200 viewers, and one returned. It kept [room to move](crowded-relays-pause-breaks-the-three-seconds.md) at the dead one, and refused some who had been watching until the run ended: 400 breaches of P2.
Likewise a relay of one core that started while its twin was down let in 218 of 240 viewers on QUIC, at 5% of that core.

**Cause.** A relay kept room at each address that its viewers listed, unless it had heard that neighbour fall silent. It cannot for a twin that has not been up in its life, or is over 15 ms away.
Nor can it if viewers know the twin by another address than its own, as with `public-cert` and no `public-address`.

**Fix.** Viewers tell their relay when they have found all their other relays dead. Long before the limit it [asks them for spares](a-pair-refuses-an-audience-that-it-once-carried.md), so they do try.
A first fix only left dead relays out of `others=`, which missed every viewer who had not tried the twin.

**Test.** `TestARelayKeepsNoRoomToMoveAtADeadTwinThatNobodyHasTried`, `TestAViewerAsksForNoRoomAtARelayThatItFoundDead` and `TestASecondNameForARelayKeepsNoNewcomerOutOfIt` in `client`,
the standing in `web/test/driver.test.ts`, and `TestCrowds/all-crash-one-returns`.

**Cost.** Those viewers go on dialling the dead twin, each about every 14 s. A silent one takes them some seconds to find dead, in which a rush is refused.

**Open: not reached.** Viewers with `NoSpare` never try the twin, and still count. Beside a dead twin that it has not heard fail, a relay admits only 500 of them a core on TLS, or 217 on QUIC.
`TestViewersWithoutSparesAskForNoRoomAtADeadTwinThatNobodyHasTried`, in `client`, is expected to fail. With nobody dialling it, a dead twin looks the same as a live one, for which that room is needed.
A fix needs a dial: by those viewers, which `NoSpare` is there to save, or by the relay, of an address that is only a viewer's word. Neither was built.

**Limits.** A second name for the relay itself is given spares, and so has a twin's limit of 2,000 viewers a core on TLS.
It cannot be left out, since it looks the same as a name for several relays that led here by chance.
