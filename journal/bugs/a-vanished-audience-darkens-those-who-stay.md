# An audience that vanishes darkens those who stay

**Found by** an independent test of [the valve](../valve.md), which had caused it.

**How it showed.** 2,000 viewers on QUIC stopped at an idle edge, and the three who stayed were dark for up to 12 s. After a cut between an edge and all its viewers, they came back 2 to 4 s later than before.

**Cause.** Silence was taken for a queue. The witnesses were a sample of the crowd, and vanished with it.

**Fix.** Late writes are followed further. A queue brings its answers in the end, so the valve opens fully once nobody has been heard for 2.5 s, which is before it would leave out anybody with a seat.
Half of the witnesses are the oldest, and all of them are pinged before then.

**Tests.** `TestAFewKeepPlayingBesideACrowdThatVanishesOrHoldsBackItsAcknowledgements` in `session/admit`, and `TestItOpensOnceEverybodyHasVanished` in `core/valve`.

**What is left.** Handshakes are rationed for up to 2 s of that. A crowd that is nearly all of an audience, came before the rest, and then delays every answer, can't be told from a queue until one of the rest is followed.
