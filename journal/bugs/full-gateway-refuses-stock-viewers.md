# A full gateway refuses stock viewers while its site has room

**Found by** the scaled region in [the world](../world.md). In each of seven runs, with no fault yet, a few stock viewers were refused from about 42 s.

**Cause.** A gateway keeps room for what it forwards, so it fills before the other relays. Library newcomers then go elsewhere. A stock viewer knows only that relay, and nothing makes room for it in time.

**Fix.** A relay with under 5% of its room left sends library newcomers on to a neighbour that has more.

**Test.** `TestRegion` in `internal/check/world`, and `TestARelayThatIsNearlyFullSendsNewcomersOnAndMovesNobodyElse` in `internal/core/site`.

**Since.** Gateways that forward more, as at full size, still refused a few. A relay now sends newcomers on from its last tenth of room. While its site has room, a stock viewer may also use a gateway's reserve, and 2% more.
In the world the first change left one seed of two with refused stock viewers, and both left none of three. Refusing libraries' hellos sooner was not chosen: one that lists only this relay would learn of no other.
