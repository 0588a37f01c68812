# A link of nine tenths carries too few groups of small frames

**Found by** sweeps of plain seeds in the simulator: 1002048380, 1002081942, and 1240020381, which now passes. It has not been run on real processes.

**How it shows.** A pair's only link falls to 90% of the channel. Of the next 15 or 16 groups, 8 or 9 come, and the judge owes 10.

**Cause.** Mostly the judge's. It counts payloads, and these frames have 256 bytes. With headers and marks the link carries 80 to 83% of the track, for which the judge would owe 7.
The first two pass with frames a hundred times as large.
The rest is the relay's: the edge asks for a second copy at the first late frame, before any backlog shows, and that costs three to five groups once.

**Fixed in part.** A link that loses ground holds 550 ms back for a source that the edge can't see. It did so on top of the lag behind one that is seen, and now counts that lag towards it. That gained the first seed a group.

**Tests.** In `internal/check/sim`, `TestALinkOfNineTenthsCarriesWhatIsOwed` passes, and `TestALinkOfNineTenthsCarriesWhatIsOwedOfSmallFrames` is marked as expected to fail.

**Not tried.** Having the judge count headers, which would pass these seeds and owe less of every such link.

**Fixed since.** [A second copy is spare](../second-copies.md), and costs no group. The marked test passes with the judge unchanged, and has lost its mark.
