# Behind the nginx recipe, a short pause of the last relay ends players

**Found by** a tester who read the fix for [HLS viewers who stay dark at a relay that is cut off](hls-viewers-stay-dark-at-a-relay-that-is-cut-off.md).

**How it showed.** The backup was dead, and the first relay was paused for 4 s. nginx answered 502, and ffmpeg exited. A pause of both relays did the same. With the recipe before that fix, ffmpeg waited and played on.

**Cause.** That fix cut the read timeout to 2 s. nginx leaves a relay that times out alone for 10 s, even when it has no other, so the request that should insist asked nobody.

**Fix.** If the last relay that was tried gave no answer, nginx insists through a second upstream, which has the same relays and takes none for failed. A token's check does too.
Using that upstream always would wait 10 s for a paused first relay whenever the backup had to fetch a channel.

**Test.** "nginx waits for a relay that is paused if the other is dead" in `test/interop/cdn.test.ts`. With real relays ffmpeg lost no picture in the first case, nor in a cut or a pause of 25 s. A pause of both for 6 s cost one segment, as before.

**Cost.** The recipe names each relay twice. Until nginx trusts a relay again, its requests open a connection each.
