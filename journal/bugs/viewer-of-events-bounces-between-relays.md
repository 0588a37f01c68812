# A viewer of cues or captions bounces between two relays

**Found by** an independent recorded check.

**How it showed.** One of a viewer's two relays was cut off. It made up to 13 connections a second, and had a false `unavailable`, or none when its source had stopped.

**Cause.** Any sign of life, or an old event, proved a relay and ended the search, with its pace and its deadline. That relay's own word of a cut came a moment later, and began a new one.

**Fix.** Once a relay has said that it is cut off, another ends the search for such a track only 1.5 s after its first answer (`settlesAt` in `move/search.go`, and in the browser). Events are delivered from either meanwhile.

**Test.** `TestAViewerOfEventsDoesNotBounceBetweenRelaysThatAreCutOff` in `internal/policy/move`. On real processes the viewers now make one connection to each relay.

**Cost.** The old connection stays open for 1.5 s more.
