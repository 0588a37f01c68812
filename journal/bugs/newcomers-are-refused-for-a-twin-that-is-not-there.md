# Viewers are refused for the sake of a twin that is not there

**Found by** a tester of upgrades, and a second reader who gave `TestCrowds` its two cores back.

**Closed.** [Successors](../successors.md) replaced the room to move, so nobody is refused for another relay's sake. The tests named below went with that room.

**How it showed.** Both relays crashed under 1,200 viewers, and one returned. It kept [room to move](crowded-relays-pause-breaks-the-three-seconds.md) at the dead one, and refused some who had been watching until the run ended: 400 breaches of P2.
Likewise a relay of one core that started while its twin was down let in 218 of 240 viewers on QUIC, at 5% of that core.

**Cause.** A relay kept room at each address that its viewers listed, unless it had heard that neighbour fall silent. It cannot for a twin that has not been up in its life, or is over 15 ms away.
Nor can it if viewers know the twin by another address than its own, as with `public-cert` and no `public-address`.

**Fix.** Viewers tell their relay when they have found all their other relays dead. Long before the limit it [asks them for spares](a-pair-refuses-an-audience-that-it-once-carried.md), so they do try.
A first fix only left dead relays out of `others=`, which missed every viewer who had not tried the twin.

Viewers with `NoSpare` never try it, and others take seconds to. But a newcomer who is refused does, and was still refused when it came back, since its hello did not say that it had nowhere to move.
So was one that lists no other relay. Now the hello says so (`hitless-alone`), and so does the URL (`stranded=1`), since its first request may overtake its standing.
A Go newcomer takes a twin for dead once its dial has had no answer for 3 s. Of 700 `NoSpare` viewers at one core, half on QUIC, 316 had got in, and now all do.

**Test.** `TestANewcomerWithNowhereToMoveIsLetInWithoutRoomToMove`, `TestARelayKeepsNoRoomToMoveAtADeadTwinThatNobodyHasTried`, `TestAViewerAsksForNoRoomAtARelayThatItFoundDead` and `TestASecondNameForARelayKeepsNoNewcomerOutOfIt` in `client`,
the standing in `web/test/driver.test.ts`, and `TestCrowds/all-crash-one-returns`.

**Cost.** Those viewers go on dialling the dead twin, each about every 14 s. A silent one takes them some seconds to find dead, in which a rush is refused.
A live twin that takes over 3 s to answer a newcomer is kept no room for that viewer, unless the relay hears it in its site.

**What that left.** Viewers with `NoSpare` still count. Past 500 of them a core on TLS, or 217 on QUIC, beside a dead twin that it has not heard fail, a relay's headroom reads 0, and it refuses each newcomer until that has tried the twin.
That takes one dial if the twin's port is closed, and up to 9 s if it is silent, as on QUIC: 102 of those 700 were first told that the relay was full. The first release's Go library stays out.
`TestViewersWithoutSparesAskForNoRoomAtADeadTwinThatNobodyHasTried`, in `client`, is expected to fail. With nobody dialling it, a dead twin looks the same as a live one, for which that room is needed.
To free the room takes a dial by those viewers, which `NoSpare` is there to save, or by the relay, of an address that is only a viewer's word. Neither was built.

**Limits.** A second name for the relay itself is given spares, and so has a twin's limit of 2,000 viewers a core on TLS.
It cannot be left out, since it looks the same as a name for several relays that led here by chance.
