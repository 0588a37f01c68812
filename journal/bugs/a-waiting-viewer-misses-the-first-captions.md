# A viewer who was waiting misses the first captions of a burst

**Found by** a tester of the libraries, in Chromium. A second tester traced it.

**How it showed.** A page on a line of 120 ms was already watching when a track's first three captions came within 150 ms. It got the last two, or the last one if its relay failed just then.
Of four captions that came at once, both libraries got only the last.

**Cause.** A subscription with no start group began at whichever group was newest when it was first sent one. Stock clients, and so the browser library, also subscribe
only once they have the track's info, which the relay has only with the first group. That adds a round trip.

**Fix.** On a track that keeps no time, a joiner also gets the small groups that began while it waited. The session remembers the wait for 2 s after a track request or an `unavailable`.
A mover's first requests count as having waited for as long as a move may take. The relay does all of this, so it holds for stock clients too.

A viewer that had had no group was still a newcomer to the next relay, and got only the last caption if its own crashed just as a burst came. It cannot name a start group, or call itself a mover and take the room of those who were watching.
So both libraries say in the URL how long they have `waited`.

**Tests.** `TestAViewerWhoWaitedForCaptionsGetsAllOfTheFirstBurst` in `internal/session/send`, `TestTheFirstCaptionsAllCome*` in `client`, and "a viewer that has had no group..." in `web/test/driver.test.ts`.

**Cost.** A mover with no start group may be sent fresh captions from just before it first subscribed. The wait is the session's, so a track that it asks for beside one that has waited longer gets the fresh captions of the longer wait. A relay of the last release ignores `waited`.
