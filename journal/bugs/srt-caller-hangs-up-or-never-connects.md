# An SRT caller hangs up at a small MTU, or tries only one address

**Found by** a check of what the code assumes of other programs.

**How it showed.** Through a router with an MTU of 1280, the connection ended each time that the path's MTU was learnt again. With a name that also has an IPv6 address, a caller never reached a listener on IPv4. And a listener whose channel had not begun counted receivers that had left, and refused the 17th.

**Cause.** gosrt's caller has a connected socket, stops at any error in reading it, and dials a name's first address. Receivers were removed only by a write that failed.

**Fix.** On Linux a caller's socket lets routers cut its datagrams, so the kernel reports no such error. Up to 0.19 the library has no hook for that socket, so it is read from a private field, which the test guards. Each failed call goes on to the host's next address. Receivers that have closed are removed whenever they are counted.

**Rejected.** Datagrams of six packets, which fit 1280 but which not every decoder takes.

**Test.** `TestACallerTriesEachAddressOfItsHostAndSetsUpItsSocket` and `TestAnSRTReceiverThatLeavesBeforeTheProgrammeIsNotCounted`. The router was tried only on real processes: no connection was dropped in 45 s.
