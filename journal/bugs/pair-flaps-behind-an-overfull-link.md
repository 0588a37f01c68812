# A pair flaps behind an overfull link (open)

**Found by** sweeps of crowded seeds in the simulator: 960001182 and 972001526. It has not been run on real processes.

**How it shows.** Both sources are behind one link that carries half of the channel or less. A viewer's source changes three times or more for that one fault.

**Cause.** The link sheds a group of the source in use, and the other's copy is fetched over the same link.

**Test.** `TestAPairBehindOneOverfullLinkDoesNotFlap` in `internal/check/sim`, expected to fail.
