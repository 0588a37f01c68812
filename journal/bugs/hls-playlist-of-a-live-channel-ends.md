# The playlist of a live channel says that it has ended

**Found by** the check of the promises from outside.

**How it showed.** A player began on a slate, before any source, and so in Unix time. A source came that counted from 0, and the player went on. Its edge then restarted, and answered with `EXT-X-ENDLIST` (P4).

**Cause.** That tag was the answer whenever a relay could not go on with a player's playlist: if it had missed a new count, if the player asked for a rendition that nobody had been taking at the change, or if a source changed its own codec of sound. A player takes it for the programme's end, and tries no other relay.

**Fix.** Only a programme that is over has the tag. In the other cases:

| Case | Now |
|---|---|
| The player began in Unix time | Any relay goes on. The URL's floor shows that its timestamps are dates, and the publisher states the date of its own. A relay that saw the change shifts by that date too, and no longer by its own measure, so both list the same bytes. |
| A rendition that nobody was taking | It goes on, numbered by the last group from before the change. |
| Any other missed count, or a new codec of sound | 410, which says to load the index again. A cache that is trying gets 403, and asks a relay that may have seen the change. |

**Tests.** `TestAPlayerThatBeganOnASlateGoesOnAtARelayThatMissedTheFirstSource`, `TestAPlayerFromBeforeANewCountChangesToARenditionThatNobodyHadAskedFor`, `TestAPlayerIsToldOfANewCountByARelayThatMissedIt`. The audit of random faults now fails on any `EXT-X-ENDLIST`.

**What is left.** A relay that missed the change trusts the publisher's date. If that is wrong, the player leaps or waits by as much. For any other count the URL lacks the old origin, which would need a new parameter at every cache.
