# Two relays answer one segment URL with different bytes

**Found by** a reading of the manual, which stated it as a limit.

**How it showed.** One relay has a group from the main source, and another from the standby. Either copy plays, but a cache that joined byte ranges of both would serve neither.

**Cause.** In a partition each side may reach only one source, so one number must have either one's bytes. I took that for a proof that no relay could mend it. It shows only that a *playlist* can't name the source.

| Option | Verdict |
|---|---|
| The source in the listed path | hls.js [stops](../hls.md) when a known number gets another path. |
| The source in the listed query | Not built. hls.js forgives it, but the specification tells players to halt, and relays' playlists would differ. |
| Redirect only requests that come through a cache | Not built. A cache need not say that it is one. |
| Redirect every request | Not built. Every player would pay a round trip a segment, and a relay six requests a group for four. |
| **The listed URL belongs to one source, and redirects for other bytes** | Chosen. Nobody pays while the first source is on the air. |

**Fix.** The listed URL serves only a group just as the line-up's first source sent it, or without a line-up the source named `main`. Anything else, silence and stand-ins too, gets a 307 to a path with a hash of the bytes.
A relay that is asked for a copy that it lacks redirects to a path made up for that request, which any relay answers and no cache may keep. If it named its own copy, a balancer that takes turns would pass the player between two relays for ever.
The hash takes a place in the path that older relays ignore, so they answer it too.

**Cost.** With a redirect, a relay spent 290 to 312 µs on a segment of sound in place of 144 to 154, and 1,080 to 1,190 on one of 3 Mbit/s pictures in place of 950 to 1,030. That is about a quarter more for a player's segments, in three runs each on a busy machine.

**What is left.** Two encoders that both have the first source's name share its URL, as do two first sources while an edit of their order spreads. Like encoders share the URL of an initialization segment, which is under a kilobyte.

**Tests.** `TestASegmentsURLHasTheSameBytesAtEveryRelay` and the others in `internal/session/hls/copy_test.go`. The first used to ask two relays that each had one source for the same bytes, which none can give. It now asks five relays for every URL that any leads to.
