# A crowd that fits is refused while spares are being made

**Found by** a run of `scenarios/scale/region-small.yaml` on an idle machine.

**How it showed.** 50,000 viewers joined eight relays in 25 s, which is nine tenths of their limit. From 27 s every relay refused, and 1,378 newcomers waited, with no fault. That breaks P4.

**Cause.** A relay [asked for spares](a-pair-refuses-an-audience-that-it-once-carried.md) only once its room to move was 93% taken, which left room for 340 viewers. Each newcomer then needed a third of a spare
from those who were in already, and they take 2 to 12 s to make one. At 250 newcomers a second the margin lasted 4 s.

**Fix.** The plan leaves room for all who could still come, if each makes a spare (`Room.NeedsSpare`). So asking begins earlier, and falls on newcomers, who make theirs at once.

**Test.** `TestACrowdThatFitsIsNotRefusedWhileSparesAreBeingMade`, in `internal/core/room`. Without the fix it refuses 297 of that scenario's 6,125 library viewers a relay, and up to 1,362 in smaller sites.
A drill of one of its edges at half the size, 3,125 viewers on one core beside seven idle neighbours, had 1,236 refusals before and none after.

**Cost.** Sites of three to eleven edges keep spares sooner: from 250 viewers a core on TLS with three or four edges, and from 2,700 with eight, where it was 750, 1,250 and 3,250. A full relay has no more than before.
A pair, and a site of twelve or more, ask as they did.

**What failed.** Asking only newcomers early. With two neighbours, the first viewers' spares were still asked for too late, and 162 of 4,900 were refused.
Sharing those to come evenly among the neighbours left about 400 refusals in that drill, whose lists favour one (`TestACrowdThatFavoursOneNeighbourIsNotRefusedWhileSparesAreBeingMade`).
