# Cues that have yet to begin are cut off by a hiccup

**Found by** an independent recorded check. The last release has it too.

**How it showed.** After the standby's ingress paused for 0.6 s, each viewer of cues subscribed again 37 times a second, until the first cue.

**Cause.** A route that has brought no event has yet to answer, so only the doubted one counted, and the edge said that it was cut off. Only an answer ended that.

**Fix.** A route whose ingress says that the track rests is a working one.

**Test.** `TestAQuietLinkToTheStandbyCutsOffNoEventsThatHaveYetToBegin` in `internal/core`.

**Cost.** None was found.
