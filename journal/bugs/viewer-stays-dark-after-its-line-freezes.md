# A viewer stays dark after a silence, if most of its relays are cut off

**Found by** a developer, with new scenarios for `test/promises`.

**How it showed.** A viewer listed six edges, five of which had no path. Its own line froze for 7 s. Seven of nine such viewers had nothing in the 14 s that were left.
In the model of the library it also took only a pause of 15 s at the one good relay.

**Cause.** Once any relay answered that it had no groups, tries were spaced up to 30 s apart, so that a channel that is off the air doesn't send everybody round the list. That also held for relays that had never said no.
And where one track's dial did find the good relay, the viewer's other tracks waited out their own pace.

**Fix.** In both libraries, a relay that was silent or gone is dialled outside that pace until it answers, within the crowd's budget of dials. The one that last brought a group doesn't wait for other tries either.
Each track asks once on every connection that has answered (`tryAbsent`).

**Test.** `TestTheOnlyRelayWithAPathIsFoundAgainAfterASilence`, whose trace the TypeScript library answers too, and `TestSequences/most-edges-are-cut-off` and `one-of-six-edges-heals`.

**Cost.** While a channel is off the air, each viewer dials a dead relay of its list about once a second, or at its crowd's spacing, and all connect to it once when it returns.

**Tried.** Dialling absent relays alone passed the model with one track, and failed on real processes: the catalog's search found the relay, and the picture's did not.

**A second part.** The last check of the promises cut all six edges off, froze the lines, and then healed one edge. 34 of 80 viewers resumed late, against 64 before the fix. Each dial after `unavailable` had closed the requests at relays that had answered,
so the one that healed was no longer being asked. After a silence or a cut, a viewer now waits at all that answer (`TestARelayThatHealsIsFoundThoughTheLineFrozeInTheOutage`).
The 80 viewers then all resumed in time, in one run. That keeps a connection to each open through such an outage, as a viewer whose line never froze already did.
A tester of that part ran 2,096 random outages in the library's model: 84 ended sooner and 4 later, each of those with a draining relay. Off the air, a viewer of eight relays and a catalog made 552 requests a minute after a freeze, against 209.
In the model a draining relay is dialled again every few seconds for as long as it drains.
