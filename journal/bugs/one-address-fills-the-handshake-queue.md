# One address fills the handshake queue

**Found by** a reading of the relay's door.

**How it showed.** Hellos from one address, with no token, filled the queue for their purpose. A client at another address waited for seconds, or was refused, on TCP and on QUIC.

**Cause.** Each purpose had one queue, served in order of arrival, and the limits on waiting hellos refused the newest.

**Fix.** An address has eight places for each core in a purpose's queue, and its other hellos wait in a queue of its own. When too many wait and most are from one address, one of those is refused in a newcomer's place. No address has a limit of its own, so a crowd behind a NAT still gets every turn that nobody else wants.

**Test.** `TestOneAddressDoesNotFillTheHandshakeQueue` and `TestAnAddressThatHasEveryPlaceGivesWayToOthers`, in `internal/transport`.

**Cost.** While a relay is short of turns, clients who share an address wait longer than those who don't. Many addresses together can still fill a queue.

**Tried.** With one deadline for both queues, 930 of 10,000 hellos from one address ran out of time in the second, where they could have been refused at once.
