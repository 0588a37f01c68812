# Older viewers are refused for the sake of an ingress that they never use

**Found by** a tester of upgrades.

**How it showed.** 240 viewers of the first release asked on QUIC at a relay of one core, which was 5% busy. They listed only that relay, and it had a private neighbour. 218 played, and the rest were refused for good.

**Cause.** A library that sends no `others=` was counted towards every near relay's [room to move](crowded-relays-pause-breaks-the-three-seconds.md), private ones too.

**Fix.** It counts only towards public neighbours, to which it is known to go.

**Test.** `TestAViewerThatNamesNoOthersCountsOnlyForPublicNeighbours` in `internal/session/admit`. It replaces the case of `TestARelayAdmitsOnlyAsManyAsCouldMoveInTime` that asked for the refusals.

**Cost.** No room is kept for such viewers at private relays that they list, as in the first release. A crowded relay's pause can still take them over 3 s.
