# A packet is made of the datagrams around a lost one

**Found by** a search for other losses that the counters hide.

**How it showed.** ffmpeg's datagrams have 1,472 bytes by default, so most end within a packet. When one was lost on bare UDP, that packet was completed with bytes of the next. If it was a picture's last, the group was delivered with that picture damaged (P1).

**Cause.** The packet had a right counter and stuffing. That no packet began where it ended was not taken for a sign of anything.

**Fix.** A packet that stray bytes follow is left out. If they come only after it has been passed on, they spoil its picture.

**Test.** `TestNoPacketIsMadeOfTheDatagramsAroundALostOne` in `internal/clients/transmux`.

**Cost.** Noise between two good packets costs a group. A feed that has stray bytes more often than every 64 packets is exempt, unless a counter jumps too.

**Tried, and left.** Asking always for a jump in another counter let a damaged group through, since that jump may show only after the next picture has begun.
