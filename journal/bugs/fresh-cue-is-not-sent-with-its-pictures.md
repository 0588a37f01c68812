# A fresh cue is not sent with its pictures

**Found by** an independent test of the core.

**How it showed.** A channel's first viewer got the pictures of a splice and no cue. So did all viewers after the only ingress was down for 2 s.

**Cause.** The ingress did not subscribe to cues until somebody watched them, and the library offered only the last 1.5 s.

**Fix.** An ingress holds the cues that a catalog lists. The library offers events for the whole budget, and a joiner gets every fresh cue. See [the design](../events-follow-the-lead.md).

**Test.** `TestTheFirstViewerGetsAFreshCue` in `core`, and `TestEventsAreKeptForTheBudgetAndAreAsLateAsTheMedia` in `client`.

**Cost.** None known.
