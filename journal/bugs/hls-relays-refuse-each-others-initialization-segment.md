# Relays that play different sources of a pair answer 404 for each other's initialization segment

**Found by** a tester of the libraries and connectors.

**How it showed.** Two sources of equal cost differed in picture size, which raises no alarm, and each of two relays played its own. Behind a balancer that picked at random, four ffmpeg players all exited on a 404.

**Cause.** The URL names a hash of the size and profile, and a relay had only those of the groups that it had spliced.

**Fix.** A segment's URL already stands for either source's copy, since keyframes carry their parameter sets. A picture's initialization segment now does too: a relay that lacks it answers with its latest, if the timescale is the same.
It first waits for the end of the present group, [in case it is only behind](hls-relay-that-is-behind-serves-the-old-header.md), and caches do not keep that answer. Sound has no parameters in its samples, so it still gets 404. The four players each had 850 pictures, and no request failed.

**Test.** `TestRelaysThatPlayUnlikeSourcesAnswerForEachOthersPicture` and `TestAnInitializationSegmentThatIsOnItsWayIsWaitedFor` in `internal/session/hls`.

**Cost.** Up to a group, once for each such player. If the two sources differ in shape, rotation or colours, a player that is spread over them shows both by one's description.

**What was considered.** The URL could carry the 700 bytes themselves. The segments that follow would still come from either source, so nothing would be gained, and a viewer could put bytes of its own in a cache.
