# The player freezes for seconds when its rendition dies

**Found by** an independent test of the clients, as a lead.

This is fixed where the channel has sound and a lower rendition.

**How it showed.** One picture of a ladder stops in the feed, while `<hitless-player>` plays it. The picture stood still for 2 s, and for 3.4 to 4.7 s at low latency.

**Cause.** The ladder waited for a period and a whole failover before it stepped down. The group that was missing was then over its budget.

**Fix.** Sound that goes on past the picture shows that no failover is coming. The player steps down after a second of that, once it needs the group. In Chromium the still was then under 0.1 s, and 0.8 s at low latency.

**Tried.** Counting how long the sound had kept arriving helped only at low latency. Otherwise a group's sound comes all at once.

**Test.** "leave a rendition that dies beside its sound in time", in `web/test/player.test.ts`.

**Cost.** A picture that rests beside its sound steps down sooner than it did.

**Open.** On the lowest rendition the wait stays, with a still of 2 to 6 s. A relay or line that is short of room also brings sound alone, and asking it for a larger picture would feed that.
With no sound, a dead rendition arrives as a failover does. "leave a rendition that dies in time, with no sound" is expected to fail.
