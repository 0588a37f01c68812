# A new token restarts the player

**Found by** a reading of the player's manual, which stated it as a limit.

**How it showed.** A page that renewed its token made the player load again, and join at the live edge on the lowest rendition.

**Cause.** Any change of `relays` restarted it.

**Fix.** If only the tokens differ, and it is playing, it keeps its watches and replaces their connections, as after a relay's crash. It does so at once, so that a bad token shows while the page can still act.

**Test.** "the player goes on with a new token", in `test/interop/player.test.ts`.

**Cost.** The group under way is fetched again. At low latency that can hold the picture for as long as it takes.
