# A crowd of older libraries resumes late where relays have no public address

**Found by** a tester who ran the fix for [crowded relays](crowded-relays-pause-breaks-the-three-seconds.md) with the last release's library.

**Closed.** Both libraries of ae1f77f5 say which relays they list, and no older one is supported. The fix and both tests are gone.

**How it showed.** 2,200 thin viewers with that library were on one core, and listed its twin. The relay paused. In three runs 1,171 to 1,297 froze, and 375 to 535 groups were skipped.
With the last release's relays too, 902 froze and 1,003 were skipped. With `public-address` set, the relay admitted fewer, and the run held.

**Cause.** That library does not say which relays it lists, so it counts only towards near relays that have a `public-address`. And from 1,000 viewers a core it was told to close its spare.

**Fix.** Such a viewer is asked for a spare at any density, unless the site is wide enough to take it without (`Room.MayNeedSpare`). One that lists no other relay ignores that. The run then held, with nobody frozen.

**Test.** `TestOlderLibrariesKeepSparesOnADenseRelayOfASmallSite`, in `internal/session/...`.

**Cost.** The twin holds those spares, within its own limits for them.

**Left open: no fix is possible at this relay.** They are not capped, so a pair can have more than move in time even on spares: 2,000 a core on TLS or 870 on QUIC, and a quarter of that with `NoSpare`.
A viewer that lists the twin and one that lists only this relay send it the same bytes, and with `NoSpare` neither sends the twin any. The first must be refused. The second has nowhere to go, and a cap would
refuse it for nothing, wherever an ingress is near. Only the operator knows which it is, and says so with `public-address`, or by upgrading the library.
`TestOlderLibrariesAreRefusedOnceATwinCouldNotTakeThemInTime` is expected to fail.
