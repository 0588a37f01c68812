# Stock newcomers take the room that is kept for a neighbour's viewers

**Found by** an independent recorded check.

**How it showed.** A site has two edges of 10 Mbit/s, and an ingress that no viewer lists. 15 library viewers of 200 kbit/s watch at one edge, and stock viewers slowly fill the other, which admits 21. When the first edge dies, 9 of its 15 lose their picture for good (P2).
With the ingress in another site it admits 13, and nobody is harmed. Nor is anybody if the newcomers use the library.

**Cause.** The idle ingress counts as room in `site.shortage`, so a stock newcomer is `Stranded`. `Room.squeezesIn` then tests the newcomers' limits, and leaves out the reserve.

**Fix.** It tests the reserve too.

**Cost.** Such a site admits fewer stock viewers.

**Test.** `TestStockNewcomersLeaveTheReserveAlone`, in `internal/core/room`.
