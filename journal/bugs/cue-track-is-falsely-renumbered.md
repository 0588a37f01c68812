# The cue track is renumbered after a pause

**Found by** an independent recorded check.

**How it showed.** A publisher was paused for 14 s. When it came back `scte35` got `renumbered`, though its numbers went on.

**Cause.** The rules for continuous tracks judged the new connection's first report. It still showed once those were off for events, probably because an ingress without the catalog did not yet call the track events.

**Fix.** `scte35` is events by its name, and an edge keeps a track as events until a source reports a steady pace. Only an event that is new can renumber. See [the design](../events-follow-the-lead.md).

**Test.** `TestSeedsWithEventsAndState` in `check/sim` refuses `renumbered` where no count has changed.

**Cost.** None known.
