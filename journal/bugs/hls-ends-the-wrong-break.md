# HLS ends the wrong break

**Found by** three independent tests, of the core, the clients and the standards.

**How it showed.** An advert within a break took the break's start off the playlist, and the break's end got another `ID`. Where one break ended as the next began, the end often closed the new one. A section that ended one advert and began the next gave no `SCTE35-OUT`. Two different cues with one id, 80 ms apart, gave one tag. After 64 other cues, a break that was on left the playlist.

**Cause.** HLS and the publisher each kept one open break, and compared no ids. A section was read as just one of its descriptors, and the oldest cue was the first to be forgotten.

**Fix.** One [tracker of breaks](../breaks.md) serves both, and reads every descriptor.

**Test.** `TestEachEndFindsItsStartInWhateverOrderTheyCome` and `TestManyCuesDisplaceNeitherABreakThatIsOnNorACancellation` in `internal/format/scte35`, and `TestABreakStaysListedAroundItsAdvertsAndACancelledOneIsNot` in `internal/session/hls`.

**Cost.** Every `ID` but that of a `splice_insert` break has gained a suffix. A player that moves between an old relay and a new one may see such a cue twice.
