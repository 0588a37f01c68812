# A playlist depends on whether anybody asked for it (open)

**Found by** a review of HLS, and shown by a sweep of two relays that get the same groups at the same times.

**How it shows.** A group comes over 4 s late. A relay whose playlist was asked for meanwhile lists a gap or a stand-in, and one that nobody asked lists the group. They differed in 19 of 24 seeds. A player that moves from the second to the first loses that group.

**Cause.** `keepPace` lists what is overdue only when a request comes.

**Tried.** Running it before each group is added, too. That takes five lines, and 4 of the 24 seeds still differed. But the relays then agree on the worse answer: the quiet one lists gaps for groups that it has, and no player gains. It also failed `TestARelayThatMissedAnEventListsWhatOneThatSawItDoes`, since a source that goes on where it stopped then finds its numbers taken, and gets a new edition. It was not kept.

Relays that have players ask every 2 s, so they already behave so. The other things that a request does to a track, `fillGaps` and `reachBack`, change only what no player has had, and a segment's bytes never change.

**Test.** `TestAPlaylistIsTheSameHoweverOftenItWasAskedFor`, in `internal/session/hls`, is marked as expected to fail.
