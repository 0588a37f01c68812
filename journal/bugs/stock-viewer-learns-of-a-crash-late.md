# A stock viewer on TCP learns of its relay's crash after 15 s

**Found by** two drills on real machines, in [one region](../region.md) and [at full size](../full-size.md). Each had one such viewer, with a gap of about 17 s.

This is open, and no relay can mend it.

**How it shows.** A real relay was killed and restarted under a stock client on TLS. The table has the time until the client knew, in one run a cell.

| The relay's socket | Nothing is lost | Packets are lost for 0.1 s |
|---|---|---|
| Had been read | 0.11 s | 0.21 s |
| Had unread bytes | 0.12 s | 14.9 s |

**Cause.** Linux ends a dead process's connection with a FIN, which it repeats. If bytes were unread it sends one reset, and forgets the connection. A viewer sends nothing unasked, so it learns of that only from its TCP keep-alive, which is 15 s in Go.
With the 2 s since the last group, that fits both drills. Their packets were not recorded.

**Why no relay can mend it.** The dead process sends nothing, and the new one does not know the connection. It can't keep its sockets read at the moment of a crash. The libraries notice a silent relay by themselves.

**Test.** None, since only the client can act.
