# A lone source stays on an ingress whose link has slowed

**Found by** a tester of the core.

**How it showed.** A lone source listed two relays. The only link from its ingress to the edge fell to a third of the bitrate, and the other relay's was idle. Viewers were `unavailable` for as long as that lasted. After a cut they play within 3 s.

**Cause.** A source looks for another relay only if its own is silent, drains or misses a relay. A slow link passes heartbeats, so nobody is missing.

**Open: tried and failed.** `TestSequences/sources-ingress-link-slows`, which needs `-faults`, is marked as expected to fail.

**What failed.** An ingress all of whose links had had a queue for 2 s told its sources for 10 s that it was cut off, under a side's name of its own. On real relays that mended the case, with one group 1.2 s late. But:

- Where both of the edge's links were slow and the source's uplink carried 1.5 times its bitrate, the source left the ingress for no gain. A healthy viewer there, who otherwise got all 29 groups, was `unavailable` after 6.
- Where four channels overfilled both links, every source dialled the other relay and sent a second copy.

The ingress sees the same queue whether its own link is slow or the edge's whole line, and the source learns nothing of how its second copy fares. Telling them apart needs a new message, or a trial that can cost healthy viewers.
Keeping quiet while the ingress has viewers of its own was not tried: it leaves the bug wherever there is one, and still moves sources for one edge's slow line.

**To avoid it,** give the ingress a second link, or run a standby at another relay.

**Mostly fixed since.** An edge that has no way round tells the ingress, which tells the source. That offers [a spare copy](../uplink.md) at its next relay, so healthy viewers lose nothing. In two runs of the marked test every viewer with 4 s or more got every group, one of them 1.2 to 1.4 s late.
**Still open:** the viewer with 3 s skips that group, which is all that the mark now allows. A source whose uplink has no room for two copies drops the spare and stays, if its relay may serve anybody well (`TestThatCopyCostsANarrowLineNothing` in `policy/supply`).

The ingress first told its sources on each whole second, and on one seed viewers then resumed after 3.2 s. It now tells them within 250 ms. That seed and four of five others passed with no finding, and in the last only the viewer with 3 s skipped.

**With no room for two copies,** the missing fact was whether a move could harm anybody. The ingress now says if the media leaves it only by its own slow links, and the source then moves.
On 1.5 times the bitrate, viewers had been `unavailable` at both positions tried. Now five positions of ten keep every promise, two resume after 3.2 s, and three after 4.2 s with a group skipped (`TestANarrowUplinkBehindASlowLink`, marked).
The edge takes about 1.6 s to be sure of the link, the word and a connection 0.3 s, and a group 1.37 s, which is over 3 s.

**Both tests now pass, and have lost their marks.** The edge watched the link for 1 s before it told anybody. That suits viewers, whom a hedge may yet serve. A source has a whole group to send again, and is now told after 0.5 s (`splice/behind.go`).
On real processes, five positions of ten broke P2 just before the change, and none of twenty after it. `sources-ingress-link-slows` held with twelve seeds of twelve.
The cost is that a dip of 0.5 to 1 s can now make a source dial its next relay. One with no room for two copies still stays if its relay serves anybody well, since a move would harm those viewers.
