# A stock viewer on TCP learns of its relay's crash after 15 s

**Found by** two drills on real machines, in [one region](../region.md) and [at full size](../full-size.md). Each had one such viewer, with a gap of about 17 s.

This is open. A longer transmit queue removes its usual cause, and no relay can mend the rest.

**How it shows.** A real relay was killed and restarted under a stock client on TLS. The table has the time until the client knew, in one run a cell.

| The relay's socket | Nothing is lost | Packets are lost for 0.1 s |
|---|---|---|
| Had been read | 0.11 s | 0.21 s |
| Had unread bytes | 0.12 s | 14.9 s |

**Cause.** Linux ends a dead process's connection with a FIN, which it repeats. If bytes were unread it sends one reset, and forgets the connection. A viewer sends nothing unasked, so it learns of that only from its TCP keep-alive, which is 15 s in Go.
With the 2 s since the last group, that fits both drills. Their packets were not recorded.

**What loses the reset.** The crashed machine's own transmit queue. In two crashes of the [region](../region.md), a queue of 5,000 dropped 1,584 and 591 packets, and 54 and 48 of the closes were resets.
To show the link, a process with 9,000 sockets, 450 of them with unread bytes, was killed behind a port of 20 Mbit/s. Three runs each; every FIN arrived.

| The queue | Packets dropped | Clients that had not noticed after 6 s |
|---|---|---|
| 1,000 packets | 5,840; 7,576; 8,946 | 127; 154; 170 |
| 20,000 packets | 0 | 0 |
| 1.5 MB (`bfifo`), which is 1,000 full packets | 0 | 0 |

In the region's next run, a queue of 25,000 dropped nothing at its relay's crash, and one of 5,000 dropped 5,648. No stock viewer missed a crash in either run.

The packages do not set it. They don't know the device, and where the device itself drops, a longer queue delays the relay's [brake](../port-stalls.md).

**Why no relay can mend it.** The dead process sends nothing, and the new one does not know the connection. It can't keep its sockets read at the moment of a crash. The libraries notice a silent relay by themselves.

**Test.** None, since only the client can act.
