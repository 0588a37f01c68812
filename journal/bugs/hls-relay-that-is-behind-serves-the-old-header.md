# A relay that is behind gives an HLS player the header from before a restart

**Found by** a tester who read the fix for [relays that refuse each other's initialization segment](hls-relays-refuse-each-others-initialization-segment.md). It was in no release.

**How it showed.** A source restarted from 4:3 to 16:9, while one relay's link stood still for 3 s. Asked for the new initialization segment, that relay answered with the 4:3 one.
A player fetches a header once, so it keeps the wrong shape, or the wrong codec. The nginx recipe kept such an answer for 20 s, and gave it to every player after a failover.

**Cause.** A relay that still lacked a header after 1 s took it for that of the pair's other source, and answered with its own.

**Fix.** Whatever another relay has listed had ended before the request came. So a relay answers with its own header only once it has a group that ended after that, or the channel has ended. Otherwise it answers 503.
Where a group is longer than the 9 s that a request may wait, it is enough that the next one is not due. The answer is `no-store`, with `X-Accel-Expires: 0` for nginx.

**Test.** `TestARelayThatIsBehindDoesNotAnswerWithTheHeaderFromBefore` and `TestRelaysThatPlayUnlikeSourcesAnswerForEachOthersPicture` in `internal/session/hls`.

**Cost.** A player that is spread over an unlike pair waits up to a group for its header, in place of 1 s. A request for a header that never existed waits as long for its 404.
