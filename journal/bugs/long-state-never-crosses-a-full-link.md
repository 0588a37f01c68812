# A long group of state never crosses a full link

**Found by** a developer who read the rules of the send queue.

**How it showed.** A state group of ten frames still waited after a minute, on a link that live frames filled.

**Cause.** Over eight frames at once are a burst, and bursts wait for every live feed. Other bursts expire, but state never does.

**Fix.** A burst whose frames never expire takes turns with the live feeds once it has waited 4 s.

**Test.** `TestALongGroupOfStateCrossesALinkThatLiveFramesFill` in `internal/core/sendqueue`.

**Cost.** On such a link, it takes its size from the live feeds.
