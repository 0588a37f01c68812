# Refused stock viewers take the memory that is kept for movers

**Found by** a tester of crowded relays, as a lead.

**How it showed.** A relay that held 56% of its memory refused some stock viewers, and from then on refused movers too.

**Cause.** A stock client's subscription is refused, but its session stays. Such sessions may hold a quarter of the memory, and only 13% is kept for movers.

**Fix.** While any of that memory is in use, a stock session that is refused is closed as `overloaded`, unless it has had a seat or publishes (`viewer/request.go`).

**Test.** `TestRefusedStockViewersLeaveTheMemoryThatIsKeptForMovers`, in `internal/session`, on each transport.

**Cost.** At a relay that is full by its memory, each try of a stock viewer costs a handshake.

**Not covered.** Sessions that never subscribe can still hold that quarter.
